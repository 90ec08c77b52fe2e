package upload

import (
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
	log.Note(&replica, &span)
	first := want("with no position", &pb.WritePosition{}, -1)
	want("idle", first, 0)
	log.Note(&replica, &span)
	log.Note(&replica, &span)
	second := want("written again", first, 1)
	want("after a cut that failed", first, 1)
	log.Note(&replica, &span)
	log.Note(&replica, &merged)
	want("written before and after a merge", second, 2)
	want("another run's position", new(WriteLog).since(first, true).End, -1)
	for range maxLogged {
		log.Note(new(Noted), &span)
	}
	want("idle after an overflow", want("a position that is forgotten", second, -1), 0)
}
