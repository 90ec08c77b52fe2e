package health

import "maps"

// ForgetJobs drops the totals of jobs that the catalog has forgotten.
func (v *View) ForgetJobs() {
	maps.DeleteFunc(v.jobs, func(job uint64, f *Flow) bool { return f.Loading+f.Late == 0 && v.Job(job) == nil })
}
