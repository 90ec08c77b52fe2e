package limits

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

func TestSpareTimeIsWhatNeitherOthersNorAQuotaTake(t *testing.T) {
	for name, c := range map[string]struct {
		files       fstest.MapFS
		own, others int // hundredths of a second
		want        float64
	}{
		"alone":                     {own: 30, want: 0.7},
		"beside the host's takings": {own: 30, others: 60, want: 0.1},
		"no quota":                  {files: fstest.MapFS{"v2/unit/cpu.max": {Data: []byte("max 100000\n")}}, own: 30, want: 0.7},
		"an ancestor's quota":       {files: fstest.MapFS{"v2/cpu.max": {Data: []byte("40000 100000\n")}}, own: 30, want: 0.25},
		"a full quota of version 1": {own: 30, files: fstest.MapFS{
			"v1/unit/cpu.cfs_quota_us": {Data: []byte("3000\n")}, "v1/unit/cpu.cfs_period_us": {Data: []byte("10000\n")},
		}},
	} {
		read := func(second, own, others int) processorTimes {
			dir := t.TempDir()
			err := os.CopyFS(dir, fstest.MapFS{
				"self":     {Data: []byte("7"), Mode: fs.ModeSymlink},
				"7/cgroup": {Data: []byte("3:cpu,cpuacct:/unit\n0::/unit\n")},
				"7/mountinfo": {Data: fmt.Appendf(nil,
					"30 20 0:26 / %s/v2 rw - cgroup2 cgroup2 rw\n31 20 0:27 / %[1]s/v1 rw - cgroup cgroup rw,cpu,cpuacct\n", dir)},
				"7/status": {Data: []byte("Cpus_allowed_list:\t1\n")},
				"7/stat":   {Data: fmt.Appendf(nil, "7 (node) S 0 0 0 0 0 0 0 0 0 0 %d%s\n", own, strings.Repeat(" 0", 38))},
				"stat":     {Data: fmt.Appendf(nil, "cpu0 0 0 0 %d 0 0 0 0 0 0\ncpu1 %d 0 0 %d 0 0 0 %d 0 0\n", 100*second, own, 100*second-own-others, others)},
			})
			if err != nil || os.CopyFS(dir, c.files) != nil {
				t.Fatal(err)
			}
			times := readProcessorTimes(dir, cgroupFolders(dir, "cpu"))
			times.at = time.Unix(int64(second), 0)
			return times
		}
		if got, ok := read(2, c.own, c.others).spareSince(read(1, 0, 0), 1); !ok || math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: %v is spare (%v), want %v", name, got, ok, c.want)
		}
	}
	if _, ok := readProcessorTimes(t.TempDir(), nil).spareSince(processorTimes{}, 1); ok {
		t.Error("spare time is known without procfs")
	}
}
