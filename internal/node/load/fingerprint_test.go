package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

// fingerprinted returns a shard that its leader has loaded and sealed, and a follower that has been given the
// fingerprints before the store has sent it a whole file. The store then answers as fault says.
func fingerprinted(t *testing.T, beforeFollower func(*world), fault fault) (*node, *pb.Shard) {
	w := newWorld(t)
	s := w.shard(1, 1, 12, worthFingerprints/11/1000)
	leader, follower := w.nodeOnRealDisk(1), w.nodeOnRealDisk(2)
	leader.load(s)
	leader.seal(s)
	leader.Drop(s.Id)
	s = w.change(s.Id, func(s *pb.Shard) { s.Replicas[1].Late = true })
	w.do(func() { clear(w.reads); beforeFollower(w) })
	w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) { return nil, io.ErrUnexpectedEOF })
	follower.load(s)
	eventually(t, "the fingerprints", func() (given bool) {
		follower.locked(func() { d := follower.replicas[s.Id].download; given = d != nil && d.given != nil })
		return given
	})
	eventually(t, "the end of the requests that began without them", func() (idle bool) {
		follower.locked(func() {
			if idle = len(follower.requests) == 0; idle {
				w.setFault(fault)
			}
		})
		return idle
	})
	return follower, s
}

func TestAFollowerWithFingerprintsComputesNoSHA256(t *testing.T) {
	follower, s := fingerprinted(t, func(*world) {}, nil)
	var d *download
	follower.locked(func() { d = follower.replicas[s.Id].download })
	follower.outcome(s)
	for i := range d.files {
		f := &d.files[i]
		h, want := d.newHash(f), sha256.Sum256(follower.w.objects[f.Name])
		_, _ = h.Write(follower.w.objects[f.Name])
		if h.sha != nil || !bytes.Equal(h.keyed.Sum(nil), h.expected) {
			t.Errorf("%s is not accepted by its fingerprint alone", f.Name)
		}
		if sum, err := d.sum(f, d.newHash(f), 0); err != nil || !bytes.Equal(sum, want[:]) {
			t.Errorf("the copy of %s gives %x, %v", f.Name, sum, err)
		}
	}
	follower.seal(s)
}

func TestAFingerprintCatchesAFlippedBit(t *testing.T) {
	flipped := map[string]bool{}
	var w *world
	follower, s := fingerprinted(t, func(made *world) { w = made }, func(_ context.Context, name string, _ int, body []byte) (r io.Reader, _ error) {
		w.do(func() {
			if !flipped[name] && strings.HasSuffix(name, ".sst") {
				flipped[name], body = true, bytes.Clone(body)
				body[len(body)/2] ^= 1
				r = bytes.NewReader(body)
			}
		})
		return r, nil
	})
	follower.seal(s)
}

func TestAFileThatChangesAfterTheLeaderHasReadItIsNotAccepted(t *testing.T) {
	name := fileName(100, 3)
	follower, s := fingerprinted(t, func(w *world) { w.objects[name][5000] ^= 1 }, nil)
	w := follower.w
	eventually(t, "two rejections", func() (rejected bool) {
		follower.locked(func() { rejected = follower.replicas[s.Id].download.files[3].hashTries >= 2 })
		return rejected
	})
	w.do(func() { w.objects[name] = bytes.Clone(w.objects[name]); w.objects[name][5000] ^= 1 })
	follower.seal(s)
}

func TestAFollowerDoesWithoutUsefulFingerprints(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"an older leader": http.NotFound,
		"a silent leader": func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body); <-r.Context().Done() },
		"too few":         func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("few")) },
		"wrong ones": func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(bytes.Repeat([]byte{1}, len(emptyFingerprints(12))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s := w.shard(1, 1, 12, worthFingerprints/11/1000)
			leader, follower := w.node(1), w.nodeOnRealDisk(2)
			leader.mu.Lock()
			leader.serve = answer
			leader.mu.Unlock()
			follower.load(s)
			if follower.seal(s); follower.traffic().Retries != 0 {
				t.Errorf("%d files were fetched again", follower.traffic().Retries)
			}
		})
	}
}

func TestAnEncryptedFileIsCheckedByItsSHA256(t *testing.T) {
	w := newWorld(t)
	s := w.shard(1, 1, 4, 40)
	w.key = backup.NewKey().ObjectKey()
	files := w.tables[1][0].Files
	for _, f := range files {
		w.key.Apply(f.Name, 0, w.objects[f.Name])
	}
	w.setFault(func(_ context.Context, name string, nth int, body []byte) (io.Reader, error) {
		if name == files[3].Name && nth == 1 {
			body = bytes.Clone(body)
			body[len(body)/2] ^= 1
		}
		return bytes.NewReader(body), nil
	})
	leader := w.node(1)
	leader.load(s)
	leader.outcome(s)
	leader.locked(func() {
		d := leader.replicas[s.Id].download
		for i, want := range []int{0, 0, 0, 1} {
			if got := d.files[i].hashTries; got != want {
				t.Errorf("file %d was rejected %d times", i, got)
			}
		}
	})
	leader.seal(s)
}
