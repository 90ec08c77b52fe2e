package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/longshore-db/longshore/internal/process/local"
)

// Round is what one round of work took, and what the cluster held after it.
type Round struct {
	Number  int     `json:"round"`
	Seconds float64 `json:"seconds"` // since the run began
	// ExpiredRequests counts the requests that the store has refused so far for their credentials.
	ExpiredRequests int64              `json:"expired_requests"`
	Figures         map[string]float64 `json:"figures"`
}

// measure adds the mean memory, descriptors and disk use of each kind of process.
func (r *run) measure(round Round) error {
	for _, group := range [][]local.Process{r.Cluster.Nodes(), r.Cluster.Coordinators()} {
		for _, p := range group {
			pid, _ := r.Cluster.Pid(p.Name)
			proc, err := procfs.NewProc(pid)
			if err != nil {
				return fmt.Errorf("%s is not running: %w", p.Name, err)
			}
			stat, statErr := proc.Stat()
			descriptors, err := proc.FileDescriptorsLen()
			if err := errors.Join(statErr, err); err != nil {
				return err
			}
			count := float64(len(group))
			round.Figures[p.Role+"_memory_mb"] += float64(stat.ResidentMemory()) / 1e6 / count
			round.Figures[p.Role+"_descriptors"] += float64(descriptors) / count
			round.Figures[p.Role+"_disk_mb"] += float64(folderSize(r.Cluster.DataDir(p.Name))) / 1e6 / count
		}
	}
	return nil
}

func folderSize(dir string) (size int64) {
	// Files come and go during the walk, so errors are expected.
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// Trend compares a figure's median in the second quarter of a run with that in the last. The first
// quarter is left out, since caches and logs are still filling.
type Trend struct {
	Figure string  `json:"figure"`
	Early  float64 `json:"early"`
	Late   float64 `json:"late"`
	Flat   bool    `json:"flat"`
}

// LeastRounds is the number of rounds that Trends needs.
const LeastRounds = 4

// Trends returns the trend of each figure, in order of name. A figure is flat unless it has risen by
// a quarter and by more than it varies from round to round on an idle machine.
func Trends(rounds []Round) (trends []Trend) {
	quarter := len(rounds) / 4
	for _, figure := range slices.Sorted(maps.Keys(rounds[0].Figures)) {
		t := Trend{Figure: figure, Early: median(rounds[quarter:2*quarter], figure), Late: median(rounds[len(rounds)-quarter:], figure)}
		noise := 10.0 // megabytes or descriptors
		if strings.HasSuffix(figure, "_seconds") {
			noise = 0.5
		}
		t.Flat = t.Late <= max(1.25*t.Early, t.Early+noise)
		trends = append(trends, t)
	}
	return trends
}

func median(rounds []Round, figure string) float64 {
	values := make([]float64, len(rounds))
	for i, round := range rounds {
		values[i] = round.Figures[figure]
	}
	slices.Sort(values)
	return values[len(values)/2]
}
