package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/longshore-db/longshore/internal/parallel"
)

// A copy names a shard, its epoch and its digest in the query. Its body has a bit for each wanted
// file. The answer is a series of frames, each starting with four bytes: a file's position,
// followed by the file; or waitFrame, which says that the sender is alive and has no more for now.
// Files come as the sender checks them. The answer ends when no more will.
const (
	copyPath = "/load/copy"
	// CopyPattern is where a node serves its Loader to other nodes.
	CopyPattern = "POST " + copyPath

	frameHeader = 4
	waitFrame   = math.MaxUint32
	maxWanted   = 16 << 20

	waitFrameEvery = 500 * time.Millisecond
	// gatherTime lets tiny files share a write.
	gatherTime = 20 * time.Millisecond
)

// offer is one peer's request for files.
type offer struct {
	shard, epoch uint64
	digest       []byte
	wanted       []byte
	began        time.Time

	download *download // once there is one
	seen     int       // of its checked files
}

// ServeHTTP sends a shard's checked files to another of its replicas, as they arrive.
func (l *Loader) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o, err := parseOffer(w, r)
	if err != nil {
		http.Error(w, "bad request for a copy: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	w.Header()["Content-Type"], w.Header()["Date"] = nil, nil
	if err := l.serve(ctx, w, o); err != nil {
		panic(http.ErrAbortHandler) // a clean end would mean that there is nothing more
	}
}

func parseOffer(w http.ResponseWriter, r *http.Request) (*offer, error) {
	o, query := &offer{began: time.Now()}, r.URL.Query()
	var errs [4]error
	o.shard, errs[0] = strconv.ParseUint(query.Get("shard"), 10, 64)
	o.epoch, errs[1] = strconv.ParseUint(query.Get("epoch"), 10, 64)
	o.digest, errs[2] = hex.DecodeString(query.Get("digest"))
	o.wanted, errs[3] = io.ReadAll(http.MaxBytesReader(w, r.Body, maxWanted))
	return o, errors.Join(errs[:]...)
}

func (l *Loader) serve(ctx context.Context, w http.ResponseWriter, o *offer) error {
	var spoke time.Time
	for ctx.Err() == nil {
		files, changed, more := l.collect(o)
		if err := sendFiles(w, o.download, files); err != nil || !more {
			return err
		}
		if len(files) == 0 && time.Since(spoke) < waitFrameEvery {
			wait := waitFrameEvery - time.Since(spoke)
			if changed == nil {
				wait = tickEvery
			}
			select {
			case <-changed:
			case <-time.After(wait):
			case <-ctx.Done():
			}
			continue
		}
		_, err := w.Write(binary.BigEndian.AppendUint32(nil, waitFrame))
		if err = errors.Join(err, http.NewResponseController(w).Flush()); err != nil {
			return err
		}
		spoke = time.Now()
		parallel.Sleep(ctx, gatherTime)
	}
	return ctx.Err()
}

// collect returns the wanted files that have been checked since the last call, and whether more may
// follow. If there is a download, changed is closed at its next file.
func (l *Loader) collect(o *offer) (files []*file, changed <-chan struct{}, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.replicas[o.shard]
	if r == nil || r.shard == nil || r.job.order == nil || r.epoch() < o.epoch {
		return nil, nil, o.download == nil && time.Since(o.began) < l.grace
	}
	d := r.download
	switch {
	case r.epoch() > o.epoch:
		return nil, nil, false
	case d == nil || d.epoch != o.epoch:
		return nil, nil, r.pending() && !r.loaded() && o.download == nil
	case !bytes.Equal(d.digest, o.digest) || o.download != nil && o.download != d:
		return nil, nil, false
	}
	o.download = d
	for _, f := range d.checked[o.seen:] {
		if f.index/8 < len(o.wanted) && o.wanted[f.index/8]&(1<<(f.index%8)) != 0 {
			files = append(files, f)
		}
	}
	o.seen = len(d.checked)
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	return files, d.changed, d.left > 0 && d.ctx.Err() == nil
}

// sendFiles writes checked files as frames, filling a buffer for each write.
func sendFiles(w io.Writer, d *download, files []*file) error {
	if len(files) == 0 {
		return nil
	}
	array := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(array)
	buffer := array[:0]
	for _, f := range files {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(f.index))
		for at := int64(0); at < f.Size; {
			n := min(int64(cap(buffer)-len(buffer)), f.Size-at)
			buffer = buffer[:len(buffer)+int(n)]
			if _, err := d.pack.file.ReadAt(buffer[len(buffer)-int(n):], f.offset+at); err != nil {
				return err
			}
			if at += n; cap(buffer)-len(buffer) <= frameHeader {
				if _, err := w.Write(buffer); err != nil {
					return err
				}
				buffer = buffer[:0]
			}
		}
	}
	_, err := w.Write(buffer)
	return err
}
