package rig

import (
	"path/filepath"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

const (
	uploadsDir    = "store"
	uploadsBucket = "uploads"
)

// objects is a rig's store: the generated backups, and one bucket of files that takes uploads.
type objects struct {
	emulator.Dir
	pack *emulator.Pack
}

func (o objects) Open(bucket, key string) (emulator.Object, error) {
	if bucket == uploadsBucket {
		return o.Dir.Open(bucket, key)
	}
	return o.pack.Open(bucket, key)
}

// UploadURL returns a place in the rig's store for a new backup.
func (r *Rig) UploadURL(name string) string {
	return "s3://" + uploadsBucket + "/" + name + "?endpoint=" + r.endpoint
}

// UploadDir returns the directory that holds the objects under UploadURL(name).
func (r *Rig) UploadDir(name string) string {
	return filepath.Join(r.Dir, uploadsDir, uploadsBucket, name)
}
