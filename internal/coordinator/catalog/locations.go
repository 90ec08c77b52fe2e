package catalog

import (
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// MaxLocations is the most URLs that one restore may have for its backup.
const MaxLocations = 16

// MergeLocations joins lists of URLs in order, without repeats. It fails if that leaves more than MaxLocations.
func MergeLocations(lists ...[]string) (urls []string, _ error) {
	for _, url := range slices.Concat(lists...) {
		if slices.Contains(urls, url) {
			continue
		}
		if urls = append(urls, url); len(urls) > MaxLocations {
			return nil, fmt.Errorf("a restore can read its backup from at most %d URLs", MaxLocations)
		}
	}
	return urls, nil
}

// addLocations gives a restore that may still need its backup more places to read it from. The leader checks the limit
// first. If a concurrent command has used up the room, this one is refused.
func (c *Catalog) addLocations(cmd *pb.AddLocations) error {
	job := c.jobs[cmd.Job]
	if job.GetRequest() == nil || job.State != pb.JobRecord_RUNNING && job.State != pb.JobRecord_FAILED && c.lateMembers[job.Number] == 0 {
		return nil
	}
	urls, err := MergeLocations(cmd.Urls, job.URLs())
	if err == nil {
		c.keepRot(job)
		job.Locations = urls
	}
	return err
}
