package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A DataReader reads what file entries name, into memory, and verifies it. Whatever is missing or wrong
// gives an [ErrDamaged] error. It is safe for concurrent use.
type DataReader struct {
	Source Source
	Key    ObjectKey
	// SameAnswers, if positive, ends the attempts at an extent once it has had the same wrong bytes so many times in a row.
	// The reader of an opened [Backup] ignores it.
	SameAnswers int

	checkRoot  func(context.Context) error // may be nil: see readVerified
	prefetched map[Extent][]byte
	mirrors    []Source
}

// WithMirrors returns a reader that takes each extent which r's source lacks, or gives wrongly, from the first of some
// other copies that has it whole.
func (r DataReader) WithMirrors(mirrors ...Source) DataReader {
	r.mirrors = mirrors
	return r
}

// ReadFile reads a data file into memory and verifies it against its entry: size,
// SHA-256, order, bounds, totals, and that it holds plain pairs and nothing else.
// A missing or wrong file is an [ErrDamaged] error. If each is not nil, it
// receives the pairs with any changes applied, which last only for the call.
func ReadFile(ctx context.Context, src Source, f File, each func(key, value []byte)) error {
	return DataReader{Source: src}.ReadFile(ctx, f, each)
}

// ReadFile is the package's [ReadFile].
func (r DataReader) ReadFile(ctx context.Context, f File, each func(key, value []byte)) error {
	if f.Changes != nil {
		lists, err := r.ReadLists(ctx, f.Changes.Lists...)
		if err != nil {
			return err
		}
		p := newPatcher(lists, each)
		if err := r.ReadFile(ctx, f.Base(), p.add); err != nil {
			return err
		}
		return f.compare(p.finish())
	}
	data, err := r.ReadExtent(ctx, f.Extent())
	if err != nil {
		return err
	}
	return f.Scan(ctx, data, each)
}

// Scan is [ReadFile] for an entry without changes, whose bytes [DataReader.ReadExtent] has returned.
func (f *File) Scan(ctx context.Context, data []byte, each func(key, value []byte)) error {
	found, err := ScanFile(ctx, bytes.NewReader(data), f.Size, each)
	if err != nil {
		return damaged(f.Name, err)
	}
	return f.compare(found)
}

// compare fails unless found has the entry's totals and bounds.
func (f *File) compare(found File) error {
	switch {
	case found.Totals != f.Totals:
		return damaged(f.Name, fmt.Errorf("it holds %s, but the manifest gives %s", found.describe(), f.describe()))
	case !bytes.Equal(found.FirstKey, f.FirstKey) || !bytes.Equal(found.LastKey, f.LastKey):
		return damaged(f.Name, errors.New("its keys run from or to another key than the manifest gives"))
	}
	return nil
}

// ReadLists reads one file's change lists, all at once, or its hash list.
func (r DataReader) ReadLists(ctx context.Context, extents ...Extent) ([]*List, error) {
	stored := make([][]byte, len(extents))
	reads, ctx := parallel.WithContext(ctx)
	for i, e := range extents {
		reads.Go(func() (err error) {
			stored[i], err = r.ReadExtent(ctx, e)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	lists, err := ParseLists(stored...)
	if err != nil {
		return nil, damaged(extents[len(lists)].Name, err)
	}
	return lists, nil
}

// ReadExtent returns an extent's decrypted bytes, which have the right size and SHA-256.
func (r DataReader) ReadExtent(ctx context.Context, e Extent) ([]byte, error) {
	if data := r.prefetched[e]; data != nil {
		return bytes.Clone(data), nil
	}
	data, err := r.readVerified(ctx, e)
	if _, wrong := errors.AsType[mismatch](err); wrong && len(r.mirrors) > 0 {
		return r.nextMirror().ReadExtent(ctx, e)
	} else if wrong {
		return nil, damaged(e.Name, err)
	} else if err != nil {
		return nil, fmt.Errorf("read data file %s: %w", e.Name, err)
	}
	return data, nil
}

func (r DataReader) nextMirror() DataReader {
	return DataReader{Source: r.mirrors[0], Key: r.Key, SameAnswers: r.SameAnswers, prefetched: r.prefetched, mirrors: r.mirrors[1:]}
}

// ReadObject returns a whole object as it is stored, after verifying some extents of it.
func (r DataReader) ReadObject(ctx context.Context, extents []Extent) ([]byte, error) {
	name := extents[0].Name
	if !IsBundle(name) {
		data, err := r.ReadExtent(ctx, extents[0])
		r.Key.Apply(name, 0, data)
		return data, err
	}
	data, err := readBundle(ctx, r.Source, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged(name, errors.New("it is missing"))
	} else if err != nil {
		return nil, fmt.Errorf("read data file %s: %w", name, err)
	}
	r.Key.Apply(name, 0, data)
	for _, e := range extents {
		if !e.Fits(int64(len(data))) {
			return nil, damaged(name, errors.New("it has the wrong size"))
		}
		if part := data[e.Offset:][:e.Size]; sha256.Sum256(part) != e.SHA256 { // perhaps only on its way here
			sound, err := r.ReadExtent(ctx, e)
			if err != nil {
				return nil, err
			}
			copy(part, sound)
		}
	}
	r.Key.Apply(name, 0, data)
	return data, nil
}

// checkFile is ReadFile, and also checks what only the next recovery point reads: the digest of the pairs, and the hash list.
func (r DataReader) checkFile(ctx context.Context, f File, each func(key, value []byte)) error {
	var pairs Digester
	digested := f.HasDigest()
	err := r.ReadFile(ctx, f, func(key, value []byte) {
		if each(key, value); digested {
			pairs.Add(key, value)
		}
	})
	switch {
	case err != nil:
		return err
	case pairs.Sum() != f.PairsSHA256:
		return damaged(f.Name, errors.New("its pairs do not have the SHA-256 that the manifest gives them"))
	case f.Hashes == nil:
		return nil
	}
	lists, err := r.ReadLists(ctx, *f.Hashes)
	if err != nil {
		return err
	}
	left, hashes := f.Base().Totals, Merge(lists...)
	for record := hashes.Next(); record != nil; record = hashes.Next() {
		left.Keys, left.Checksum = left.Keys-1, left.Checksum-record.Hash()
	}
	if left.Keys != 0 || left.Checksum != 0 && !f.Salted() {
		return damaged(f.Hashes.Name, fmt.Errorf("its hashes do not add up to the checksum of %s", f.Name))
	}
	return nil
}

// damage is an [ErrDamaged] error about one object.
type damage struct {
	error
	name string
}

func (d damage) Unwrap() error { return d.error }

func damaged(name string, cause error) error {
	return damage{fmt.Errorf("%w %s: %w", ErrDamaged, name, cause), name}
}
