package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// isUnfit reports whether a copy has failed only for one point or object, and can go on with the others.
func isUnfit(err error) bool { return isDamage(err) || errors.Is(err, ErrPruning) }

// A mender makes the objects of a copy's destination sound, from those of its source.
type mender struct {
	to     Store
	key    *backup.Key
	doomed notices         // of prunes of to
	seen   map[string]bool // pages of which all that they name is sound or troubled

	mu       sync.Mutex
	sizes    map[string]int64          // of the objects in to
	sound    map[string]map[int64]bool // the offsets of the extents that are known to be right in to, by object
	troubled map[string]failure        // the objects of which some extent could not be made sound
	copied   Copied
}

// A failure is the last that an object has met. Many points may name the same extents, which are not read for each.
type failure struct {
	extents []backup.Extent
	err     error
}

// survey finds out which objects the destination has.
func (m *mender) survey(ctx context.Context) error {
	m.sizes, m.seen, m.troubled = map[string]int64{}, map[string]bool{}, map[string]failure{}
	note := func(e objstore.Entry) { m.sizes[e.Name] = e.Size }
	return cmp.Or(m.to.List(ctx, "pages", note), m.to.List(ctx, "data", note))
}

// mend sees to it that the destination has, with the right bytes, all that b needs apart from its root. If trusted is
// set, it takes b's manifest to be valid, and objects of the right size to be sound.
func (m *mender) mend(ctx context.Context, b *backup.Backup, source backup.DataReader, trusted bool) error {
	if !trusted {
		if _, err := b.Tables(ctx, backup.Selection{}); err != nil {
			return err
		}
	}
	named := objects{}
	err := b.Extents(ctx, m.seen, named.add)
	if err == nil {
		err = named.each(ctx, func(ctx context.Context, extents []backup.Extent) error {
			if err := m.mendObject(ctx, source, extents, trusted); !isUnfit(err) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		clear(m.seen)
		return err
	}
	return m.checkTroubled(ctx, b, source)
}

// checkTroubled fails if b cannot be restored without an extent that could not be made sound.
func (m *mender) checkTroubled(ctx context.Context, b *backup.Backup, source backup.DataReader) error {
	if len(m.troubled) == 0 {
		return nil
	}
	for _, page := range b.Pages() {
		if err := m.troubled[page].err; err != nil {
			return err
		}
	}
	inUse := objects{}
	err := eachInUse(ctx, b, func(e backup.Extent) {
		if m.troubled[e.Name].err != nil {
			inUse.add(e)
		}
	})
	if err != nil {
		return err
	}
	return inUse.each(ctx, func(ctx context.Context, extents []backup.Extent) error {
		return m.mendObject(ctx, source, extents, false)
	})
}

// mendObject makes some extents of one object sound, unless they are known to be.
func (m *mender) mendObject(ctx context.Context, source backup.DataReader, extents []backup.Extent, trusted bool) error {
	name := extents[0].Name
	var (
		fits   bool
		sound  map[int64]bool
		failed failure
	)
	parallel.Locked(&m.mu, func() { fits, sound, failed = allFit(extents, m.sizes[name]), m.sound[name], m.troubled[name] })
	now := map[int64]bool{}
	if fits {
		maps.Copy(now, sound)
	}
	known := len(now)
	for _, e := range extents {
		now[e.Offset] = true
	}
	err := m.doomed.check(name)
	switch {
	case err != nil, fits && (trusted || len(now) == known):
	case slices.Equal(failed.extents, extents):
		return failed.err
	case fits:
		if _, err = (backup.DataReader{Source: m.to, Key: m.key.ObjectKey()}).ReadObject(ctx, extents); isDamage(err) {
			err = m.copyObject(ctx, source, extents)
		}
	default:
		err = m.copyObject(ctx, source, extents)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, listed := m.sizes[name]; listed && errors.Is(err, objstore.ErrDenied) { // other points may need no replacing
		err = fmt.Errorf("%w %s cannot be checked or mended at the destination: %w", backup.ErrDamaged, name, err)
	}
	if err == nil {
		m.sound[name] = now
	} else if isUnfit(err) {
		m.troubled[name] = failure{extents, err}
	}
	return err
}

func (m *mender) copyObject(ctx context.Context, source backup.DataReader, extents []backup.Extent) error {
	name := extents[0].Name
	stored, changed, err := m.assemble(ctx, source, extents)
	if err == nil && changed {
		err = m.put(ctx, name, stored)
	}
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sizes[name] = int64(len(stored)); changed {
		m.copied.Objects, m.copied.Bytes = m.copied.Objects+1, m.copied.Bytes+int64(len(stored))
	}
	return nil
}

// put stores an object. Success needs proof from the store, as in package finalize.
func (m *mender) put(ctx context.Context, name string, stored []byte) error {
	if err := m.to.Put(ctx, name, bytes.NewReader(stored)); err != nil {
		return err
	}
	size, err := m.to.Size(ctx, name)
	if absent(err) || errors.Is(err, objstore.ErrOutOfRange) || err == nil && size != int64(len(stored)) {
		return fmt.Errorf("%w: %s was written, but the destination does not have it whole", finalize.ErrIncomplete, name)
	}
	return err
}

// assemble returns an object in which the extents are sound, and whether that differs from the destination's. Of a bundle, it
// takes from the source only what the destination lacks or has wrong, since either may have the last sound copy of any part.
func (m *mender) assemble(ctx context.Context, source backup.DataReader, extents []backup.Extent) (_ []byte, changed bool, _ error) {
	name, limit := extents[0].Name, extents[0].Size+1 // which shows that it is too long
	if backup.IsBundle(name) {
		limit = backup.MaxBundleSize
	}
	own, err := m.readAgreed(ctx, name, limit)
	if changed = isBadSector(err); changed {
		own, err = m.salvage(ctx, source, name, limit)
	}
	if err != nil && !absent(err) {
		return nil, false, err
	}
	wrong := slices.DeleteFunc(slices.Clone(extents), func(e backup.Extent) bool {
		if !e.Fits(int64(len(own))) {
			return false
		}
		part := bytes.Clone(own[e.Offset:][:e.Size])
		m.key.ObjectKey().Apply(name, e.Offset, part)
		return sha256.Sum256(part) == e.SHA256
	})
	if len(wrong) == 0 {
		return own, changed, nil
	}
	sound, err := source.ReadObject(ctx, wrong)
	if err != nil || len(own) == 0 || !backup.IsBundle(name) {
		return sound, true, err
	}
	own = append(own, sound[min(len(own), len(sound)):]...)
	for _, e := range wrong {
		copy(own[e.Offset:], sound[e.Offset:][:e.Size])
	}
	return own, true, nil
}

// salvage returns an object of the destination that has bad sectors, with the source's bytes for the pieces that cannot be read.
func (m *mender) salvage(ctx context.Context, source backup.DataReader, name string, limit int64) ([]byte, error) {
	content, err := readUpTo(ctx, source.Source, name, limit)
	if absent(err) {
		return nil, fmt.Errorf("%w %s: the destination's disk cannot read it, and the source lacks it", backup.ErrDamaged, name)
	} else if err != nil {
		return nil, err
	}
	size := len(content)/parallelSweeps + 1 // so that all fail at once, since each is tried for a long time
	var offsets []int
	for offset := 0; offset < len(content); offset += size {
		offsets = append(offsets, offset)
	}
	return content, inParallel(ctx, offsets, func(offset int) error {
		body, err := m.to.GetRange(ctx, name, int64(offset), int64(size))
		if err == nil {
			var piece []byte
			piece, err = io.ReadAll(body)
			copy(content[offset:], piece)
			err = cmp.Or(err, body.Close())
		}
		if isBadSector(err) || errors.Is(err, objstore.ErrOutOfRange) {
			return nil
		}
		return err
	})
}

// readAgreed reads an object of the destination until two readings in a row agree, since no digest covers all of a bundle.
func (m *mender) readAgreed(ctx context.Context, name string, limit int64) ([]byte, error) {
	var last [sha256.Size]byte
	for range 16 {
		content, err := readUpTo(ctx, m.to, name, limit)
		sum := sha256.Sum256(content)
		if err != nil || sum == last {
			return content, err
		}
		last = sum
	}
	return nil, fmt.Errorf("the destination gives other bytes for %s every time; check the store and the network to it", name)
}
