package load

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestASnapshotsBytesAreProgressWhileTheyArrive(t *testing.T) {
	w := newWorld(t)
	w.shard(1, 2, 1, 10)
	n := w.node(1)
	n.SetJob(&pb.JobOrder{Job: testJob, Paused: true})
	sealed := w.change(1, func(s *pb.Shard) { s.State, s.StoredBytes, s.Member(1).Late = pb.Shard_SEALED, 100, true })
	n.WantLate(sealed, 1)
	body := n.CountFill(1, io.MultiReader(strings.NewReader("0123456789"), iotest.ErrReader(errors.New("reset"))))
	_, err := io.ReadFull(body, make([]byte, 10))
	if fetched := n.WantLate(sealed, 1).Fetched; err != nil || fetched != 10 {
		t.Errorf("after 10 bytes it reports %d; error %v", fetched, err)
	}
	_, err = io.ReadAll(body)
	if fetched := n.WantLate(sealed, 1).Fetched; err == nil || fetched != 0 {
		t.Errorf("after error %v it reports %d", err, fetched)
	}
}

func TestAReadBackIsProgress(t *testing.T) {
	w := newWorld(t)
	s, n := w.shard(1, 2, 1, 10), w.node(1)
	n.load(s)
	if report := n.outcome(s); report.ReadBack == nil || n.JobReports()[0].PartsReadBack == 0 {
		t.Errorf("the node reports %v and %v", report, n.JobReports())
	}
}
