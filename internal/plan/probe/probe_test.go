package probe_test

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/slowdisk"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestTheTightestLimitSetsTheTime(t *testing.T) {
	for _, c := range []struct {
		rates   probe.Rates
		request *api.RestoreRequest
		seconds float64
		limit   string
	}{
		{probe.Rates{Alone: 10, Together: 100}, nil, 30, "each node"},
		{probe.Rates{Alone: 1, Together: 100}, nil, 30, "each node"}, // the lone node was a slow one
		{probe.Rates{Alone: 10, Together: 50}, nil, 30, "each node"}, // sharing relieves the store
		{probe.Rates{Alone: 10, Together: 50}, &api.RestoreRequest{Source: api.Source_SOURCE_STORE}, 60, "the store"},
		{probe.Rates{Alone: 10, Together: 20}, nil, 50, "the store"},
		{probe.Rates{Alone: 10, Together: 100}, &api.RestoreRequest{RateLimit: 5}, 200, "rate limit"},
		{probe.Rates{Alone: 10, Together: 100, Intake: 20}, nil, 30, "each node reads"},
		{probe.Rates{Alone: 10, Together: 20, Intake: 8}, nil, 50, "the store"},
		{probe.Rates{Alone: 10, Together: 20, Intake: 5}, nil, 60, "disk"}, // though the store cannot fill the disks
		{probe.Sum(nil, []*pb.ProbeResult{{Rate: 50}, {Rate: 50, DiskRate: 9, ProcessorRate: 3}}), nil, 100, "processors"},
	} {
		p := &api.Plan{Bytes: 1000, Nodes: 10}
		if probe.Expect(p, c.rates, c.request); math.Abs(p.ExpectedSeconds-c.seconds) > 0.01 || !strings.Contains(p.ExpectedLimit, c.limit) {
			t.Errorf("%+v with %v gives %v s as %s, want %v s", c.rates, c.request, p.ExpectedSeconds, p.ExpectedLimit, c.seconds)
		}
	}
}

func TestASampleHasTheBackupsMix(t *testing.T) {
	var s probe.Sampler
	for i := range 100_000 {
		s.Add(fmt.Sprint(i), int64(1+i/90_000)) // the last tenth are larger
	}
	large := 0
	for _, piece := range s.Pieces {
		large += int(piece.Length - 1)
	}
	if len(s.Pieces) != 1024 || large < 40 || large > 170 { // over six standard deviations
		t.Errorf("%d of %d pieces are from the last tenth", large, len(s.Pieces))
	}
}

func TestReadStopsAtItsShareAndNamesAMissingFile(t *testing.T) {
	objstoretest.SetEnv(t)
	store := objstoretest.Emulator(t, emulator.Config{})
	if err := os.WriteFile(filepath.Join(store.Dir, "a"), make([]byte, 1000), 0o600); err != nil {
		t.Fatal(err)
	}
	order := &pb.Probe{Url: store.URL, MostBytes: 5000, Sample: []*pb.FileRange{{File: "a", Length: 1000}}}
	if rate, err := probe.Read(t.Context(), order, nil); err != nil || rate <= 0 || store.Stats().Bytes > 5000 {
		t.Errorf("the rate is %v after %d bytes, with the error %v", rate, store.Stats().Bytes, err)
	}
	order.Sample[0].File = "absent"
	if _, err := probe.Read(t.Context(), order, nil); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "absent") {
		t.Errorf("a missing file gives %v", err)
	}
}

func TestANodeTimesItsDiskAndLeavesNothingOnIt(t *testing.T) {
	const diskRate = 20e6
	backup, dir := t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(backup, "a"), make([]byte, 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	e, err := engine.Open(engine.Config{Dir: dir, Log: slog.New(slog.DiscardHandler), FS: slowdisk.New(vfs.Default, diskRate)})
	if err != nil {
		t.Fatal(err)
	}
	order := &pb.Probe{Url: backup, MostBytes: 1 << 28, Intake: true, Sample: []*pb.FileRange{{File: "a", Length: 1 << 20}}}
	result, err := probe.Node(t.Context(), order, nil, e)
	if err := errors.Join(err, e.Close()); err != nil {
		t.Fatal(err)
	}
	if result.DiskRate <= 0 || result.DiskRate > 1.3*diskRate || result.ProcessorRate <= 0 {
		t.Errorf("a disk of %.0f B/s gives %v", diskRate, result)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*", "*.pack")); len(left) > 0 {
		t.Errorf("the probe left %v", left)
	}
}
