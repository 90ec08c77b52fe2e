package restores

import "github.com/longshore-db/longshore/internal/coordinator/health"

// StartOrphans gives a task to each job that has none, as when the command that opened or resumed it has panicked.
func (rn *Runner) StartOrphans() {
	_ = rn.planInTurn(func() error { // so that no command is between opening its job and starting it
		rn.Read(func(v *health.View) {
			for _, job := range v.Running() {
				rn.startRun(v, job.Number, nil)
			}
			rn.startFollowers(v)
		})
		return nil
	})
}
