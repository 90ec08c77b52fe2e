package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/longshore-db/longshore/internal/base/keys"
)

const (
	damageRepeat         = 5 * time.Second
	backgroundErrorPause = 50 * time.Millisecond
)

// isDamage reports whether an error from reading a table is about what the disk holds. The alternative is that the
// operating system refused an operation, which may work later. Pebble marks only some of the
// former, so they are found by ruling out the latter.
func isDamage(err error) bool {
	if err == nil {
		return false
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return true
	}
	_, errno := errors.AsType[syscall.Errno](err)
	_, path := errors.AsType[*fs.PathError](err)
	_, link := errors.AsType[*os.LinkError](err)
	return !errno && !path && !link && !errors.Is(err, ErrDiskFull) && !errors.Is(err, errorfs.ErrInjected)
}

// isUnreadable reports whether an error from reading a table is damage or may be a bad sector.
func isUnreadable(err error) bool { return isDamage(err) || errors.Is(err, syscall.EIO) }

// readError describes an error that Pebble returned from reading span.
func (e *Engine) readError(span keys.Span, err error) error {
	if !isUnreadable(err) {
		return err
	}
	path := ""
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		path = info.Path
	}
	go e.reportDamage(span, path, err)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// dataDamaged is Pebble's corruption hook. It may be called with any lock held, and before openData has set e.data and e.packs.
func (e *Engine) dataDamaged(packs *packStore, info pebble.DataCorruptionInfo) {
	guardExcise(info.Details)
	e.readFailures.Add(1)
	packs.damage.note()
	e.damage.note()
	span := keys.Span{Start: bytes.Clone(info.Bounds.Start), End: bytes.Clone(info.Bounds.End.Key)}
	if info.Bounds.End.IsUpperBoundFor(bytes.Compare, span.End) {
		span.End = successor(span.End)
	}
	go e.examine(span, info.Path)
}

// reportDamage tells the owners of the leases that overlap span and, if path is given, still use
// that file: Pebble goes on reading an excised file for a while. It also retries a file that it
// cannot open, so a lease that is claimed later hears of it too.
func (e *Engine) reportDamage(span keys.Span, path string, cause error) {
	e.packs.damage.note()
	e.damage.note()
	for _, lease := range e.leases.overlapping(span) {
		if lease.damageIsNews(path) {
			e.log.Error("stored data is damaged", "span", fmt.Sprintf("%x", lease.Span()), "file", path, "error", cause.Error())
			if e.onDamage != nil {
				e.onDamage(lease.Span(), fmt.Errorf("%w: %s: %w", ErrDamaged, path, cause))
			}
		}
	}
}

func (l *Lease) damageIsNews(path string) (news bool) {
	l.reporting.Lock()
	defer l.reporting.Unlock()
	if time.Since(l.reported) < damageRepeat {
		return false
	}
	_ = l.shared(func() error { // a released lease has no owner to tell
		if news = path == "" || l.engine.usesFile(l.Span(), path); news {
			l.reported = time.Now()
		}
		return nil
	})
	return news
}

// usesFile reports whether any of span's data may now be in the file that Pebble calls path.
func (e *Engine) usesFile(span keys.Span, path string) bool {
	tables, err := e.tablesIn(span)
	if err != nil {
		return true
	}
	backings := make(map[uint64]bool, len(tables))
	for _, table := range tables {
		backings[uint64(table.BackingSSTNum)] = true
	}
	files := e.data.ObjProvider()
	return slices.ContainsFunc(files.List(), func(file objstorage.ObjectMetadata) bool {
		return backings[uint64(file.DiskFileNum)] && files.Path(file) == path
	})
}

// backgroundErrorHandler returns a hook that slows Pebble down, because Pebble retries a failed
// flush, or a file whose statistics it cannot read, at once and for ever.
func (d *Disk) backgroundErrorHandler() func(error) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) {
		if !errors.Is(err, errPackFreed) {
			warnings.Do(func() { d.log.Warn("background work on the database failed", "error", err.Error()) })
		}
		if isOutOfSpace(err) {
			d.releaseReserve()
		}
		d.pause(backgroundErrorPause)
	}
}
