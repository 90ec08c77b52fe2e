package load

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/engine"
)

// partSize is the size at which a part of a pack takes no further file, and at which a file gets a
// part to itself. Large files can thus be written side by side, and small ones share their syncs.
const partSize = 16 << 20

// pack is a download's place on the disk, which is made when the first bytes are about to be fetched.
type pack struct {
	parts []int64 // their sizes
	mu    sync.Mutex
	file  *engine.Pack // does not change once open has succeeded
	// troubled says that the disk refused the pack or a write to it, and has taken none since.
	troubled atomic.Bool
}

// add makes room for the next file, and reports whether that begins a part.
func (p *pack) add(size int64) (begins bool) {
	if begins = len(p.parts) == 0 || max(size, p.parts[len(p.parts)-1]) >= partSize; begins {
		p.parts = append(p.parts, 0)
	}
	p.parts[len(p.parts)-1] += size
	return begins
}

func (p *pack) open(e *engine.Engine) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		p.file, err = e.CreatePack(p.parts...)
		p.troubled.Store(err != nil)
	}
	return err
}

func (p *pack) sync() error {
	if p.file == nil {
		return nil
	}
	return p.file.Sync()
}

func (p *pack) close() error {
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}

// failed notes and describes a failed write.
func (p *pack) failed(err error) error {
	p.troubled.Store(true)
	return fmt.Errorf("write to the local disk: %w", err)
}

// prepare readies the pack for a piece. After a failed write it first proves that the disk takes the
// piece, so that waiting for a full disk downloads nothing.
func (l *Loader) prepare(d *download, p piece) error {
	if err := d.pack.open(l.Engine); err != nil || !d.pack.troubled.Load() {
		return err
	}
	free, err := l.Engine.FreeDisk()
	if err != nil {
		return err
	}
	if need := d.size - d.fetched.Load(); free < need {
		return fmt.Errorf("%w: it has room for %d bytes and a shard needs %d more", engine.ErrDiskFull, free, need)
	}
	zeros := make([]byte, min(bufferSize, p.to-p.from))
	if _, err := d.pack.file.WriteAt(zeros, p.file.offset+p.from); err != nil {
		return d.pack.failed(err)
	}
	d.pack.troubled.Store(false)
	return nil
}
