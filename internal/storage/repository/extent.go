package repository

import (
	"context"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// AsObject returns a store from which f reads as a plain object of its own, even if it is encrypted or lies in a bundle.
// The store is for nothing else.
func AsObject(store objstore.Store, f *pb.File, key backup.ObjectKey) objstore.Store {
	return extentStore{store, f, key}
}

type extentStore struct {
	objstore.Store
	file *pb.File
	key  backup.ObjectKey
}

func (s extentStore) Read(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
	f, bundled := s.file, backup.IsBundle(name)
	if bundled && offset >= f.Size {
		return objstore.Object{}, objstore.ErrOutOfRange
	} else if bundled && (length < 0 || length > f.Size-offset) {
		length = f.Size - offset
	}
	object, err := s.Store.Read(ctx, name, f.Offset+offset, length)
	if err != nil {
		return object, err
	}
	if bundled && object.Size != objstore.UnknownSize {
		object.Size = min(object.Size-f.Offset, f.Size)
	}
	object.ReadCloser = s.key.Reader(name, f.Offset+offset, object.ReadCloser)
	return object, nil
}
