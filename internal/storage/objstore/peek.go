package objstore

import (
	"bytes"
	"context"
	"errors"
	"io"
)

// ReadByteAt reads one byte of an object, to prove that it can be read there, and returns the object's size or UnknownSize.
func (p RetryingStore) ReadByteAt(ctx context.Context, name string, offset int64) (size int64, err error) {
	err = retry(ctx, func(w *watchdog) error {
		object, err := p.store.Read(w.ctx, name, offset, 1)
		if err != nil {
			return err
		}
		defer func() { _ = object.Close() }()
		size = object.Size
		_, err = io.Copy(io.Discard, object)
		return err
	})
	return size, err
}

// GetRange returns length bytes of an object from offset, or as many of them as it has. It holds them in memory.
func (p RetryingStore) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var data bytes.Buffer
	err := retry(ctx, func(w *watchdog) error {
		have := int64(data.Len())
		if have == length {
			return nil
		}
		object, err := p.store.Read(w.ctx, name, offset+have, length-have)
		if err != nil {
			return err
		}
		defer func() { _ = object.Close() }()
		n, err := data.ReadFrom(io.TeeReader(object, w))
		w.gained = n > 0
		return err
	})
	if err != nil && !errors.Is(err, ErrOutOfRange) {
		return nil, err
	}
	return io.NopCloser(&data), nil
}

// Write counts bytes as progress.
func (w *watchdog) Write(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	return len(p), nil
}
