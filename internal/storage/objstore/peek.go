package objstore

import (
	"context"
	"io"
)

// ReadByteAt reads one byte of an object, to prove that it can be read there, and returns the object's size or UnknownSize.
func (p PatientStore) ReadByteAt(ctx context.Context, name string, offset int64) (size int64, err error) {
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
