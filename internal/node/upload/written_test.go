package upload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAWriteLogListsEveryWriteOrSaysThatItCannot(t *testing.T) {
	var log WriteLog
	var replica Noted
	want := func(what string, from *pb.WritePosition, spans int) *pb.WritePosition {
		t.Helper()
		got := log.since(from, true)
		if got.Complete != (spans >= 0) || len(got.Bounds) != 2*max(spans, 0) {
			t.Fatalf("%s: got %v", what, got)
		}
		return got.End
	}
	span, merged := keys.TableSpan(1), keys.TablesSpan(1, 2)
	log.Note(&replica, &span, nil)
	first := want("with no position", &pb.WritePosition{}, -1)
	want("idle", first, 0)
	log.Note(&replica, &span, nil)
	log.Note(&replica, &span, nil)
	second := want("written again", first, 1)
	want("after a cut that failed", first, 1)
	log.Note(&replica, &span, nil)
	log.Note(&replica, &merged, nil)
	want("written before and after a merge", second, 2)
	want("another run's position", new(WriteLog).since(first, true).End, -1)
	for range maxLogged {
		log.Note(new(Noted), &span, nil)
	}
	want("idle after an overflow", want("a position that is forgotten", second, -1), 0)
}

func TestAWriteLogCallsNoWrittenKeyUnwritten(t *testing.T) {
	random, span := rand.New(rand.NewPCG(1, 2)), keys.TableSpan(1)
	for round := range 200 {
		var log WriteLog
		var replica Noted
		key := func(n int) []byte {
			return keys.Encode(1, fmt.Appendf(nil, "%s%04d", strings.Repeat("k", round%2*round/2), n))
		}
		log.Note(&replica, &span, key(5000))
		since := log.since(&pb.WritePosition{}, true).End
		written := random.Perm(1000)[:1+random.IntN(100)]
		for _, n := range written {
			log.Note(&replica, &span, key(n))
			log.since(since, random.IntN(50) == 0)
		}
		for range round / 199 * keyedEntries {
			log.Note(new(Noted), new(keys.TableSpan(2)), nil)
		}
		unwritten := log.unwritten(since, span)
		for _, n := range written {
			if unwritten(key(n), key(n)) || unwritten(key(n/2), key(n+1)) {
				t.Fatalf("round %d has lost key %d", round, n)
			}
		}
		if round%2 == 0 && !unwritten(key(1000), key(9999)) {
			t.Fatalf("round %d has keys past its last", round)
		}
	}
}

func TestASnapshotIsNoWriteAndHidesNone(t *testing.T) {
	var log WriteLog
	span, key := keys.TableSpan(1), keys.Encode(1, []byte("key"))
	since := log.since(&pb.WritePosition{}, true).End
	log.NoteSnapshot(&span)
	if listed := log.since(since, false); len(listed.Bounds) > 0 || !listed.Complete {
		t.Errorf("after a snapshot, the log lists %v", listed)
	}
	if log.unwritten(since, span)(key, key) {
		t.Error("the log says that a snapshot has not changed a key")
	}
	log.Note(new(Noted), &span, key)
	if listed := log.since(since, false); len(listed.Bounds) != 2 {
		t.Errorf("after a snapshot and a write, the log lists %v", listed)
	}
}
