package importer

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"sync"
)

// No checksum that all stores give covers an input, and none covers a range of it. The backup's own checksums would then vouch
// for whatever a gateway has altered. So each byte is downloaded twice, and is used only once both copies agree.

// comparedAtOnce bounds the buffer for the second copy.
const comparedAtOnce = 64 << 10

var errAltered = errors.New("two downloads of it differ, so the store or the network has altered or cut one; check them, and try again")

// openTwice begins two downloads at once, and returns a reader of the bytes on which they agree.
// open must return only once its download has ended, or it could keep the other in a gateway's queue.
func openTwice(open func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	var bodies [2]io.ReadCloser
	var errs [2]error
	var opening sync.WaitGroup
	for i := range bodies {
		opening.Go(func() { bodies[i], errs[i] = open() })
	}
	opening.Wait()
	if err := cmp.Or(errs[:]...); err != nil {
		for i, body := range bodies {
			if errs[i] == nil {
				_ = body.Close() // nothing has been read
			}
		}
		return nil, err
	}
	return &agreeingBodies{first: bodies[0], second: bodies[1]}, nil
}

type agreeingBodies struct {
	first, second io.ReadCloser
	buffer        []byte
	err           error // every later read repeats it, since the two may be out of step
}

func (b *agreeingBodies) Read(p []byte) (n int, _ error) {
	if b.err == nil {
		n, b.err = b.read(p[:min(len(p), comparedAtOnce)])
	}
	return n, b.err
}

func (b *agreeingBodies) read(p []byte) (int, error) {
	n, err := b.first.Read(p)
	wanted := n
	if errors.Is(err, io.EOF) {
		wanted++ // to see that the second ends here too
	} else if err != nil {
		return 0, err
	}
	if len(b.buffer) < wanted {
		b.buffer = make([]byte, len(p)+1)
	}
	got, otherErr := io.ReadFull(b.second, b.buffer[:wanted])
	if otherErr != nil && !errors.Is(otherErr, io.EOF) && !errors.Is(otherErr, io.ErrUnexpectedEOF) {
		return 0, otherErr
	} else if !bytes.Equal(p[:n], b.buffer[:got]) {
		return 0, errAltered
	}
	return n, err
}

func (b *agreeingBodies) Close() error { return errors.Join(b.first.Close(), b.second.Close()) }
