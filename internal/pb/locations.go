package pb

import "slices"

// MinProgress is the fewest bytes that a body must bring before it breaks off for its file to count as being served.
const MinProgress = 1 << 10

// URLs returns the locations of a restore's backup, in the order in which they are tried.
func (j *JobRecord) URLs() []string {
	if len(j.Locations) > 0 {
		return j.Locations
	}
	return slices.Concat([]string{j.Request.GetUrl()}, j.Request.GetMirrors())
}

// URLs returns the locations of the job's backup, in the order in which they are tried.
func (o *JobOrder) URLs() []string { return slices.Concat([]string{o.Url}, o.Mirrors) }
