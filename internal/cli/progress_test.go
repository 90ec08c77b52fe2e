package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
)

func halfDone() *api.Job {
	return &api.Job{State: "running", Phase: "load", Tables: 2000, TablesDone: 1500, Bytes: 2e9, BytesDone: 1e9,
		Seconds: 20, Rate: 5e7, SecondsLeft: 185, Bottleneck: "the store is throttling"}
}

func TestProgressLinesAreFewButShowEveryStop(t *testing.T) {
	var out strings.Builder
	lines, job, start := &progressLines{out: &out}, halfDone(), time.Now()
	lines.show(job, nil, start)
	lines.show(job, nil, start.Add(time.Second))
	lines.show(job, errBroken, start.Add(time.Second))
	lines.show(job, errBroken, start.Add(30*time.Second))
	job.State, job.Reason = api.JobPaused, "node-2's disk is full"
	lines.show(job, nil, start.Add(31*time.Second))
	const progress = "   20s  50%  1.00 GB of 2.00 GB, 1,500 of 2,000 tables; "
	want := progress + "load: 50.0 MB/s, 3m05s left; the store is throttling\n" +
		progress + "the cluster is unavailable to this command, which is waiting for it: connection lost\n" +
		progress + "paused: node-2's disk is full\n"
	if out.String() != want {
		t.Errorf("got:\n%swant:\n%s", out.String(), want)
	}
}

func TestProgressBarFitsTheTerminal(t *testing.T) {
	for width, want := range map[int]string{
		80: "[============            ]  50%  1.00 GB of 2.00 GB, 1,500 of 2,000 tables\nload: 50.0 MB/s, 3m05s left; the store is throttling",
		17: " 50%  1.00 GB of\nload: 50.0 MB/s,",
	} {
		var out strings.Builder
		bar := &progressBar{out: &out, width: func() int { return width }}
		bar.show(halfDone(), nil, time.Now())
		bar.close()
		if want = "\x1b[?7l" + want + "\x1b[?7h\r\x1b[A\x1b[J"; out.String() != want {
			t.Errorf("at %d columns:\ngot  %q\nwant %q", width, out.String(), want)
		}
	}
}
