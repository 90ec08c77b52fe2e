package node

import (
	"context"
	"io"

	"golang.org/x/time/rate"
)

// copyChunk is the most that a snapshot's receiver reads between two waits.
const copyChunk = 64 << 10

// followRepairLimit applies the operator's limit, in bytes a second, to all incoming snapshots together. Zero lifts it.
func (n *node) followRepairLimit(limit int64) {
	if limit == 0 {
		n.repairLimit.SetLimit(rate.Inf)
	} else {
		n.repairLimit.SetLimit(rate.Limit(limit))
	}
}

// incomingCopy reads a snapshot within the operator's limit, and makes room for clients on the node's link.
type incomingCopy struct {
	ctx  context.Context
	n    *node
	body io.Reader
}

func (c incomingCopy) Read(p []byte) (int, error) {
	// Under a low limit the chunks are small, so that lifting it ends every wait soon.
	n, err := c.body.Read(p[:min(len(p), int(max(1, min(copyChunk, c.n.repairLimit.Limit()/10))))])
	if err == nil {
		err = c.n.repairLimit.WaitN(c.ctx, n)
	}
	if err == nil {
		err = c.n.link.Wait(c.ctx, int64(n))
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
		err = c.n.link.Wait(c.ctx, int64(n))
	}
	return n, err
}
