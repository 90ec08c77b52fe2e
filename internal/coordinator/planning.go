package coordinator

// planningLock is held while a job is placed and its plan written, so that the next sees it whole.
// Restores first queue among themselves, so that hundreds of them keep a backup or a drain waiting for only one.
type planningLock struct{ held, restores chan struct{} }

func newPlanningLock() planningLock {
	return planningLock{make(chan struct{}, 1), make(chan struct{}, 1)}
}

func (p planningLock) Lock()   { p.held <- struct{}{} }
func (p planningLock) Unlock() { <-p.held }

// lockForRestore is Lock for a restore that is being submitted.
func (p planningLock) lockForRestore() (unlock func()) {
	p.restores <- struct{}{}
	p.Lock()
	return func() {
		p.Unlock()
		<-p.restores
	}
}
