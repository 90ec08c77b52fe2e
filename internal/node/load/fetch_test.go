package load

import (
	"errors"
	"io"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestBytesCountOnceTheyArriveUnlessTheirWriteFails(t *testing.T) {
	for failure, want := range map[error]int64{nil: 100, errors.New("the disk is full"): 0} {
		d := newDownload(&content{entries: []entry{{File: &pb.File{Size: 100}}}})
		var sent int64
		trickle := readerFunc(func([]byte) (int, error) {
			if got := d.fetched.Load(); got != sent {
				t.Errorf("%d bytes count when %d have arrived", got, sent)
			}
			sent += 10
			return 10, nil
		})
		write := func(p []byte, _ int64) (int, error) { return len(p), failure }
		n, err := d.stream(piece{&d.files[0], 0, 100}, func([]byte) {}, io.LimitReader(trickle, 100), make([]byte, bufferSize), write)
		if !errors.Is(err, failure) || n != want || d.fetched.Load() != want {
			t.Errorf("wrote %d bytes and counted %d, want %d: %v", n, d.fetched.Load(), want, err)
		}
	}
}
