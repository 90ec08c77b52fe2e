package pb

import (
	"cmp"

	"github.com/longshore-db/longshore/api"
)

// Seconds returns the time between two Unix times in milliseconds, which different clocks may have given.
func Seconds(fromMs, toMs int64) float64 { return float64(max(0, toMs-fromMs)) / 1000 }

// Phases lists a job's phases that have begun, from when each did. The last of them lasts until endMs.
func Phases(names []string, beganMs []int64, endMs int64) (list []*api.Phase) {
	beganMs = append(beganMs, 0)
	for i := 0; beganMs[i] != 0; i++ {
		list = append(list, &api.Phase{Name: names[i], Seconds: Seconds(beganMs[i], cmp.Or(beganMs[i+1], endMs))})
	}
	return list
}

// ReadyCopies returns how many replicas must hold a table of a restore for it to open. The job may be nil.
func (j *JobRecord) ReadyCopies() int { return int(cmp.Or(j.GetRequest().GetReadyCopies(), 3)) }
