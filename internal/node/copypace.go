package node

import (
	"context"
	"io"
)

// incomingCopy reads a snapshot within the operator's limit, and makes room for clients on the node's link.
type incomingCopy struct {
	ctx  context.Context
	r    *replica
	body io.Reader
}

func (c incomingCopy) Read(p []byte) (int, error) {
	n, err := c.body.Read(p[:c.r.n.repairLimit.Step(len(p))])
	c.r.n.copiedIn.Add(int64(n))
	if err == nil && !c.r.status().Hurried {
		err = c.r.n.repairLimit.Wait(c.ctx, int64(n))
	}
	if err == nil {
		err = c.r.n.link.In.Wait(c.ctx, int64(n))
	}
	return n, err
}

// outgoingCopy writes a snapshot, and makes room for clients on the node's link.
type outgoingCopy struct {
	ctx context.Context
	n   *node
	w   io.Writer
}

func (c outgoingCopy) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	if err == nil {
		err = c.n.link.Out.Wait(c.ctx, int64(n))
	}
	return n, err
}
