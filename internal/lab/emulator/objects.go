package emulator

import (
	"io"
	"strconv"
	"time"
)

// Objects is where a server finds what it serves. Keys have passed fs.ValidPath.
type Objects interface {
	// Open returns an object, or an error that matches fs.ErrNotExist.
	Open(bucket, key string) (Object, error)
}

// Buckets is Objects that can also be written and listed.
type Buckets interface {
	Objects
	Buckets() ([]Entry, error)
	MakeBucket(bucket string) error
	// List passes each the objects whose keys start with prefix and are greater than after, in order, until it returns false.
	List(bucket, prefix, after string, each func(Entry) bool) error
	// Put stores an object atomically. With onlyNew, it fails with fs.ErrExist if there is one.
	Put(bucket, key string, body io.Reader, onlyNew bool) error
	Delete(bucket, key string) error
}

// Entry describes an object or a bucket.
type Entry struct {
	Name     string
	Size     int64
	Modified time.Time
}

// etag changes whenever the object does. It is not shaped like an MD5, so no client takes it for one.
func (e Entry) etag() string { return `"` + strconv.FormatInt(e.Modified.UnixNano()^e.Size, 36) + `"` }

// Object is an open object.
type Object struct {
	Entry
	io.ReaderAt // closed after use if it is an io.Closer
}

// Close ends the use of the object.
func (o Object) Close() {
	if c, ok := o.ReaderAt.(io.Closer); ok {
		_ = c.Close() // it was only read
	}
}
