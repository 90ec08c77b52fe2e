package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// BadFiles is the error for files that are not plain tables of pairs. It matches ErrDamaged.
type BadFiles []BadFile

// BadFile names a file by its table and its first key.
type BadFile struct {
	Table    uint64
	FirstKey []byte
	Err      error
}

func (b BadFiles) Error() string {
	return fmt.Sprintf("%d of the files cannot be read; the first, of table %d: %v", len(b), b[0].Table, b[0].Err)
}

func (BadFiles) Unwrap() error { return ErrDamaged }

// readFiles opens each file, and adds its pairs to tables unless that is nil.
func (e *Engine) readFiles(files []pebble.ExternalFile, tables *rollingWriter) error {
	var bad BadFiles
	for _, file := range files {
		if err := e.readFile(file, tables); isDamage(err) {
			table, firstKey := keys.Decode(file.StartKey)
			bad = append(bad, BadFile{table, firstKey, err})
			tables = nil
		} else if err != nil {
			return err
		}
	}
	if bad != nil {
		return bad
	}
	return nil
}

func (e *Engine) readFile(file pebble.ExternalFile, tables *rollingWriter) (err error) {
	// Pebble panics on a sound table with another program's key schema. Once attached, such a
	// file would do that on one of Pebble's own goroutines, after every restart.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is malformed: %v", cause)
		}
	}()
	reader, err := sstable.NewReader(context.Background(), extentReader{e.packs, parseExtent(file.ObjName)}, e.readerOptions)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	const plain = sstable.AttributePointKeys | sstable.AttributeTwoLevelIndex | sstable.AttributeValueBlocks
	if reader.Attributes&^plain != 0 {
		return fmt.Errorf("it holds more than pairs: %v", reader.Attributes)
	}
	if tables == nil {
		return nil
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	return errors.Join(copyPairs(iter, file, tables), iter.Close())
}

// copyPairs adds the pairs that attaching file would show.
func copyPairs(iter sstable.Iterator, file pebble.ExternalFile, tables *rollingWriter) error {
	key := bytes.Clone(file.SyntheticPrefix)
	for kv := iter.First(); kv != nil; kv = iter.Next() {
		key = append(key[:keys.PrefixLen], kv.K.UserKey...)
		hidden := bytes.Compare(key, file.StartKey) < 0 || bytes.Compare(key, file.EndKey) > 0
		if hidden || kv.Kind() != sstable.InternalKeyKindSet {
			continue
		}
		value, _, err := kv.Value(nil)
		if err == nil {
			err = tables.add(key, value)
		}
		if err != nil {
			return err
		}
	}
	return iter.Error()
}
