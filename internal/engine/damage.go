package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/longshore-db/longshore/internal/keys"
)

const (
	damageRepeat         = 5 * time.Second
	backgroundErrorPause = 50 * time.Millisecond
)

// isDamage reports whether err is about what the disk holds. The alternative is that the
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
	return !errno && !path && !link && !errors.Is(err, errorfs.ErrInjected)
}

// readError describes an error that Pebble returned from reading span.
func (e *Engine) readError(span keys.Span, err error) error {
	if !isDamage(err) && !errors.Is(err, syscall.EIO) {
		return err
	}
	if pebble.ExtractDataCorruptionInfo(err) == nil { // or dataDamaged has been called
		go e.reportDamage(span, err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// dataDamaged is Pebble's corruption hook. It may be called with any lock held.
func (e *Engine) dataDamaged(info pebble.DataCorruptionInfo) {
	span := keys.Span{Start: bytes.Clone(info.Bounds.Start), End: bytes.Clone(info.Bounds.End.Key)}
	if info.Bounds.End.IsUpperBoundFor(bytes.Compare, span.End) {
		span.End = successor(span.End)
	}
	go e.reportDamage(span, fmt.Errorf("%s: %w", info.Path, info.Details))
}

// reportDamage tells the owners of the leases that overlap span. Pebble retries a file that it
// cannot open, so a lease that is claimed later hears of it too.
func (e *Engine) reportDamage(span keys.Span, cause error) {
	err := fmt.Errorf("%w: %w", ErrDamaged, cause)
	for _, lease := range e.leases.overlapping(span) {
		due := false
		lease.damageReports.Do(func() { due = true })
		if !due || e.ctx.Err() != nil {
			continue
		}
		e.log.Error("stored data is damaged", "span", lease.Span(), "error", cause.Error())
		if e.onDamage != nil {
			e.onDamage(lease.Span(), err)
		}
	}
}

// backgroundErrorHandler returns a hook that slows Pebble down, because Pebble retries a failed
// flush, or a file whose statistics it cannot read, at once and for ever.
func (d *Disk) backgroundErrorHandler() func(error) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) {
		warnings.Do(func() { d.log.Warn("background work on the database failed", "error", err.Error()) })
		d.pause(backgroundErrorPause)
	}
}
