package keeper

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/version"
)

var here = &keeperpb.Target{Disk: 7, Lineage: 9}

// rig is a store that loses power after every call, so that whatever a test reads back was synced.
type rig struct {
	*Store
	t  *testing.T
	fs *vfs.MemFS
	db *pebble.DB
}

func (r *rig) LogDB() *pebble.DB    { return r.db }
func (r *rig) DiskID() uint64       { return here.Disk }
func (r *rig) ReadFailed(err error) { r.t.Error(err) }

func newRig(t *testing.T) *rig {
	r := &rig{t: t, fs: vfs.NewCrashableMem()}
	r.crashAfter(nil)
	t.Cleanup(func() { r.db.Close() })
	return r
}

func (r *rig) crashAfter(err error) {
	r.t.Helper()
	if r.fs = memdisk.Clone(r.fs, vfs.CrashCloneCfg{}); r.db != nil {
		r.db.Close()
	}
	if err == nil {
		r.db, err = pebble.Open("", &pebble.Options{FS: memdisk.Live(r.fs)})
	}
	if err == nil {
		r.Store, err = Open(r)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

// Records are single letters. An id is the letter, and an index its place in the alphabet, whatever its case.
func index(letter byte) uint64 { return uint64(letter & 31) }

func chunks(text string, end error) Parts {
	return func(yield func(*keeperpb.Part) error) (err error) {
		for i := range text {
			err = errors.Join(err, yield(&keeperpb.Part{Kind: &keeperpb.Part_Chunk{Chunk: []byte{text[i]}}}))
		}
		if last := text[len(text)-1]; end == nil {
			end = yield(&keeperpb.Part{Kind: &keeperpb.Part_Head{Head: &keeperpb.Head{Lineage: here.Lineage, Index: index(last), Id: uint64(last)}}})
		}
		return errors.Join(err, end)
	}
}

func (r *rig) install(text string) {
	_, err := r.Install(r.t.Context(), here, chunks(text, nil))
	r.crashAfter(err)
}

// append sends all the letters but the first, which is the record that they follow.
func (r *rig) append(epoch uint64, letters string) {
	request := &keeperpb.AppendRequest{Target: here, Epoch: epoch}
	for i := 1; i < len(letters); i++ {
		request.Records = append(request.Records, &keeperpb.Record{Index: index(letters[i]), Id: uint64(letters[i]), PreviousId: uint64(letters[i-1])})
	}
	_, err := r.Append(r.t.Context(), request)
	r.crashAfter(err)
}

// expect compares a copy with its checkpoint, a bar, and its records.
func (r *rig) expect(after uint64, unchosen bool, want string) {
	r.t.Helper()
	var got strings.Builder
	err := r.Fetch(r.t.Context(), &keeperpb.FetchRequest{Target: here, After: after, Unchosen: unchosen}, func(part *keeperpb.Part) error {
		if got.Write(part.GetChunk()); part.GetHead() != nil {
			got.WriteByte('|')
		} else if record := part.GetRecord(); record != nil {
			got.WriteByte(byte(record.Id))
		}
		return nil
	})
	if err != nil || got.String() != want {
		r.t.Fatalf("the copy is %q, not %q: %v", got.String(), want, err)
	}
}

func TestOnlyTheLastRecordIsEverReplaced(t *testing.T) {
	r := newRig(t)
	r.append(1, "ab")
	r.expect(0, true, "") // no checkpoint yet
	r.install("a")
	r.append(1, "abcd")
	r.append(1, "ef") // a gap
	r.append(2, "bC") // a chosen record
	r.append(2, "De") // another predecessor
	r.expect(0, true, "a|bcd")
	r.append(2, "cDe")
	r.expect(0, true, "a|bcDe")
	r.expect(2, false, "cD")
}

func TestAPromiseIsGivenOnceAndShutsOutEarlierEpochs(t *testing.T) {
	r := newRig(t)
	r.install("a")
	r.append(1, "ab")
	for _, granted := range []bool{true, false} {
		reply, err := r.Promise(t.Context(), &keeperpb.PromiseRequest{Target: here, Epoch: 2, Next: 2})
		if r.crashAfter(err); reply.Granted != granted || granted && reply.Proposed.GetId() != 'b' {
			t.Fatalf("the reply is %v", reply)
		}
	}
	r.append(1, "bc")
	r.expect(0, true, "a|b")
}

func TestACheckpointKeepsLaterRecordsAndLeavesNothingBehind(t *testing.T) {
	r := newRig(t)
	r.install("a")
	r.append(1, "abcde")
	r.install("abc")
	r.install("ab")
	if _, err := r.Install(t.Context(), here, chunks("abcd", errors.New("cut short"))); err == nil {
		t.Error("half a checkpoint was installed")
	}
	r.crashAfter(nil)
	r.expect(0, true, "abc|de")
	keys := 0
	if err := r.scan(r.db, []byte("k"), []byte("l"), func(uint64, []byte) error { keys++; return nil }); err != nil || keys != 1+len("abcde") {
		t.Errorf("%d keys are stored: %v", keys, err)
	}
}

func TestAnotherDiskAnswersNothing(t *testing.T) {
	r, other := newRig(t), &keeperpb.Target{Disk: 8, Lineage: here.Lineage}
	_, describing := r.Describe(t.Context(), other)
	_, promising := r.Promise(t.Context(), &keeperpb.PromiseRequest{Target: other, Epoch: 1})
	if !errors.Is(describing, errOtherDisk) || !errors.Is(promising, errOtherDisk) {
		t.Error(describing, promising)
	}
}

func TestAnyTwoQuorumsShareTwoKeepers(t *testing.T) {
	for n := 2; n <= Count; n++ {
		if q := Quorum(n); q > n || 2*q-n < 2 || 2*(q-1)-n >= 2 {
			t.Errorf("a quorum of %d is %d", n, q)
		}
	}
}

type unmarkableFolder struct{}

func (unmarkableFolder) Format() uint32          { return version.Unstated }
func (unmarkableFolder) MarkFormat(uint32) error { return errors.New("no space") }

func TestNothingIsKeptInAFolderThatAnEarlierReleaseWouldOpen(t *testing.T) {
	r := newRig(t)
	r.Versions = version.NewGate(unmarkableFolder{})
	_, promised := r.Promise(t.Context(), &keeperpb.PromiseRequest{Target: here, Epoch: 1})
	_, installed := r.Install(t.Context(), here, chunks("a", nil))
	r.crashAfter(nil)
	if kept, _ := r.List(t.Context()); promised == nil || installed == nil || len(kept.Copies) > 0 {
		t.Errorf("a promise gave %v, a checkpoint %v, and the disk has %v", promised, installed, kept)
	}
}

func TestALaterLeaderReusesNoEntryNumberOfARecordThatItReplaced(t *testing.T) {
	head := &keeperpb.Head{Index: 5, Epoch: 1, LastEntry: 40}
	replaced := Advance(head, &keeperpb.Record{Index: 6, Epoch: 1, Entries: make([][]byte, MaxEntries)})
	if opened := Advance(head, &keeperpb.Record{Index: 6, Epoch: 2}); opened.LastEntry < replaced.LastEntry {
		t.Errorf("the next entry is number %d, and the replaced record had up to %d", opened.LastEntry+1, replaced.LastEntry)
	}
}

func TestAClosedStoreLeavesItsDiskAlone(t *testing.T) {
	r := newRig(t)
	r.install("ab")
	closed := r.Store
	closed.Close()
	closed.disk = nil // so that any use panics, as that of a closed database does
	_, promised := closed.Promise(t.Context(), &keeperpb.PromiseRequest{Target: here, Epoch: 1})
	_, appended := closed.Append(t.Context(), &keeperpb.AppendRequest{Target: here, Epoch: 1})
	_, installed := closed.Install(t.Context(), here, chunks("abc", nil))
	fetched := closed.Fetch(t.Context(), &keeperpb.FetchRequest{Target: here}, nil)
	for i, err := range []error{promised, appended, installed, fetched} {
		if !errors.Is(err, errStopped) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

// Both calls use the disk again after their last update: one deletes its chunks, and the other reads a snapshot.
func TestCloseWaitsForCallsThatUseTheDisk(t *testing.T) {
	for name, call := range map[string]func(r *rig, midway func() error){
		"install": func(r *rig, midway func() error) {
			_, _ = r.Install(t.Context(), here, func(yield func(*keeperpb.Part) error) error {
				return errors.Join(chunks("abc", errors.ErrUnsupported)(yield), midway())
			})
		},
		"fetch": func(r *rig, midway func() error) {
			_ = r.Fetch(t.Context(), &keeperpb.FetchRequest{Target: here}, func(*keeperpb.Part) error { return midway() })
		},
	} {
		r := newRig(t)
		r.install("ab")
		wouldWait := false
		call(r, func() error {
			if wouldWait = !r.inUse.TryLock(); !wouldWait {
				r.inUse.Unlock()
			}
			return errors.ErrUnsupported
		})
		if r.Close(); !wouldWait {
			t.Errorf("Close would not wait for the %s", name)
		}
	}
}
