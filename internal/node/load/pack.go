package load

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// pack is a download's place on the disk, which is made when the first bytes are about to be fetched.
type pack struct {
	parts engine.Parts
	mu    sync.Mutex
	file  *engine.Pack // does not change once open has succeeded
	// troubled says that the disk refused the pack or a write to it, and has taken none since.
	troubled atomic.Bool
}

// openPack makes a download's pack, unless it has one, and gives it the download's present class.
func (l *Loader) openPack(d *download) (err error) {
	p := d.pack
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		p.file, err = l.Engine.CreatePack(l.DiskLimit(d.job.id), p.parts.Sizes...)
		p.troubled.Store(err != nil)
	}
	if err == nil {
		p.file.SetClass(d.class())
	}
	return err
}

// DiskLimit returns how full new replicas of a job's shards may make the disk.
func (l *Loader) DiskLimit(job uint64) space.Limit {
	l.mu.Lock()
	defer l.mu.Unlock()
	j := l.jobs[job]
	return space.ForJob(j != nil && j.order.GetEmergency())
}

// Allocated returns the bytes that the disk has given to downloads, and that have not been reported as fetched.
// The coordinator counts those as still to come.
func (l *Loader) Allocated() (bytes int64) {
	reported := map[*pack]int64{}
	l.locked(func() {
		for _, j := range l.jobs {
			for _, d := range j.fetching {
				reported[d.pack] = d.replica.reported
			}
		}
	})
	for p, fetched := range reported {
		bytes += max(p.onDisk()-fetched, 0)
	}
	return bytes
}

func (p *pack) onDisk() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		return 0
	}
	return p.file.OnDisk()
}

func (p *pack) sync() error {
	if p.file == nil {
		return nil
	}
	return p.file.Sync()
}

func (p *pack) cool() {
	if p.file != nil {
		p.file.Cool()
	}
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
	if err := l.openPack(d); err != nil || !d.pack.troubled.Load() {
		return err
	}
	if err := l.Engine.CheckRoom(d.size-d.pack.onDisk(), l.DiskLimit(d.job.id)); err != nil {
		return err
	}
	zeros := make([]byte, min(bufferSize, p.to-p.from))
	if _, err := d.pack.file.WriteAt(zeros, p.file.offset+p.from); err != nil {
		return d.pack.failed(err)
	}
	d.pack.troubled.Store(false)
	return nil
}
