package chaos_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

const (
	maxEvents   = 120
	maxLogLines = 15 // of each process
	maxLineLen  = 400
)

// tellingLine matches the log lines that are worth showing.
var tellingLine = regexp.MustCompile(`(?m)^.*("level":"(INFO|WARN|ERROR)"|a shard"|an order has not been committed).*$`)

// evidence sums up the folder of a failed run, for a reader who has only the test's output.
func evidence(dir string) string {
	events, err := readHistory(dir)
	lines := slices.Concat([]string{"what happened:"}, lastLines(timeline(events), maxEvents), lastLayout(events))
	if err != nil {
		lines = append(lines, err.Error())
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "cluster", "*.log")) // the pattern is sound
	for _, path := range logs {
		log, _ := os.ReadFile(path) // an unreadable one shows as empty
		lines = append(append(lines, filepath.Base(path)+":"), lastLines(tellingLine.FindAllString(string(log), -1), maxLogLines)...)
	}
	return strings.Join(lines, "\n")
}

func readHistory(dir string) (events []history.Event, _ error) {
	file, err := os.Open(filepath.Join(dir, "history.jsonl"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for in := json.NewDecoder(file); in.More(); {
		var e history.Event
		if err := in.Decode(&e); err != nil {
			return events, err
		}
		events = append(events, e)
	}
	return events, nil
}

// timeline returns the test's own acts and each change in a job's status, without repeats.
func timeline(events []history.Event) (lines []string) {
	last := map[string]string{} // by job
	for _, e := range events {
		told := slices.Contains([]history.Op{history.Fault, history.Heal, history.Note, history.Failed, history.Status}, e.Op)
		if news := e.Value + e.Detail; told && (news == "" || news != last[e.Job]) {
			last[e.Job], lines = news, append(lines, e.String())
		}
	}
	return lines
}

func lastLayout(events []history.Event) (lines []string) {
	for _, e := range slices.Backward(events) {
		if e.Shape == nil {
			continue
		}
		lines = append(lines, fmt.Sprintf("the shards at %.3fs:", e.Return.Seconds()))
		for _, s := range e.Shape.Shards {
			lines = append(lines, fmt.Sprintf("  %d %s, stored %d, logical %d, on %v, led by %s %s", s.Id, s.State, s.StoredBytes, s.LogicalBytes, s.Replicas, s.Leader, s.Note))
		}
		break
	}
	return lines
}

// lastLines indents and shortens the last few of some lines.
func lastLines(lines []string, most int) (last []string) {
	for _, line := range lines[max(0, len(lines)-most):] {
		last = append(last, "  "+line[:min(len(line), maxLineLen)])
	}
	return last
}

func TestAFailedRunExplainsItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	waiting := history.Event{Op: history.Status, Job: "late", Value: "running", Detail: "splitting large shards"}
	var saved []byte
	for _, e := range []history.Event{
		{Op: history.Fault, Detail: "lose all packets"}, waiting, {Op: history.Get, Key: "some key"}, waiting,
		{Op: history.Note, Return: time.Minute, Shape: &rig.Shape{Shards: []*api.Shard{{Id: 34, State: "serving", StoredBytes: 2102158}}}},
	} {
		line, _ := json.Marshal(e)
		saved = append(saved, line...)
	}
	log := `{"level":"DEBUG","msg":"TLS handshake failed"}` + "\n" + `{"level":"DEBUG","msg":"measured a shard"}` + "\n"
	for name, data := range map[string][]byte{"history.jsonl": saved, "cluster/node-1.log": []byte(log)} {
		_ = os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700) // the write would fail too
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	got := evidence(dir)
	for part, want := range map[string]int{
		"lose all packets": 1, "splitting large shards": 1, "34 serving, stored 2102158": 1, "measured a shard": 1, "some key": 0, "TLS": 0,
	} {
		if strings.Count(got, part) != want {
			t.Errorf("want %q %d times in:\n%s", part, want, got)
		}
	}
}
