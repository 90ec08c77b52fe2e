package importer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A queueingStore has one object, and serves one request at a time, until its body is closed.
type queueingStore struct {
	objstore.Store
	slot        chan struct{}
	data        []byte
	later       []byte // if not nil, what all answers but the first are taken from
	dropsRanges bool
}

func (s *queueingStore) Read(ctx context.Context, _ string, offset, length int64) (objstore.Object, error) {
	if s.dropsRanges && offset > 0 {
		return objstore.Object{}, errors.New("the store sent a whole object where a range was asked for")
	}
	select {
	case s.slot <- struct{}{}:
	case <-ctx.Done():
		return objstore.Object{}, ctx.Err()
	}
	data := s.data
	if s.later != nil {
		s.data = s.later
	}
	if length < 0 {
		length = int64(len(data))
	}
	return objstore.Object{ReadCloser: slotBody{io.NewSectionReader(bytes.NewReader(data), offset, length), s.slot}, Size: int64(len(data))}, nil
}

func (s *queueingStore) object(listed int) object {
	s.slot = make(chan struct{}, 1)
	return object{pinned: objstore.Retrying(s), name: "1.csv", size: int64(listed)}
}

type slotBody struct {
	io.Reader
	slot chan struct{}
}

func (b slotBody) Close() error {
	<-b.slot
	return nil
}

func TestADownloadEndsBehindAGatewayThatServesOneAtATime(t *testing.T) {
	data := make([]byte, 2*maxBlock+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, c := range []struct {
		listed      int
		dropsRanges bool
	}{{len(data), false}, {len(data), true}, {objstore.UnknownSize, true}} {
		synctest.Test(t, func(t *testing.T) {
			store := queueingStore{data: data, dropsRanges: c.dropsRanges}
			var got bytes.Buffer
			err := Input{Name: "1.csv", file: store.object(c.listed)}.Read(func(r io.Reader) error {
				_, err := got.ReadFrom(r)
				return err
			})
			if err != nil || !bytes.Equal(got.Bytes(), data) {
				t.Errorf("%+v gives %d bytes, and %v", c, got.Len(), err)
			}
		})
	}
}

func TestAnObjectIsReadInBlocksOnlyAsItWasListedAndFirstServed(t *testing.T) {
	const block = 2
	texts := []string{"", "a", "ab", "abc", "abcd", "abcx", "abcde"}
	read := func(body io.ReadCloser, err error) (string, error) {
		if err != nil {
			return "", err
		}
		defer body.Close()
		got, err := io.ReadAll(body)
		return string(got), err
	}
	for _, text := range texts {
		for _, other := range texts {
			store := queueingStore{data: []byte(text)}
			o, sound := store.object(len(other)), len(text) == len(other)
			if got, err := read(o.readAfterSumming(t.Context(), block)); (err == nil) != sound || sound && got != text {
				t.Errorf("%q, listed with %d bytes, gives %q and %v as a whole", text, o.size, got, err)
			}
			store.later = append([]byte{}, other...)
			got, err := read(store.object(objstore.UnknownSize).readAfterSumming(t.Context(), block))
			if same := text == other; same && (err != nil || got != text) || !same && !errors.Is(err, errAltered) {
				t.Errorf("%q and then %q give %q and %v", text, other, got, err)
			}
		}
	}
}
