package coordinator

import (
	"errors"
	"fmt"
	"strings"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// UseGate implements raftgroup.State.
func (c *coordinator) UseGate(gate *version.Gate) { c.versions = gate }

// followVersion passes the catalog's versions to the gate after each change. It fails with version.ErrTooOld
// if this program lacks them. A catalog that has no version yet is an earlier release's, and leaves the folder unmarked.
func (c *coordinator) followVersion() error {
	c.mu.RLock()
	required, inUse := c.catalog.RequiredVersion(), c.catalog.Version()
	c.mu.RUnlock()
	if required == 0 {
		return nil
	}
	err := c.versions.Follow(required, inUse)
	if err != nil && !errors.Is(err, version.ErrTooOld) {
		c.versions.Stop(err) // the disk has failed, and the replica is not at fault
		return nil
	}
	return err
}

// setFirstVersion is a leader's first proposal, if the catalog has no version yet. A new cluster begins
// at the newest version. One that an earlier release has left gets the oldest, until the operator finishes the upgrade.
func (l *leader) setFirstVersion() error {
	unlock := l.rlock()
	inUse, founded := l.catalog.Version(), l.catalog.Cluster() != 0
	unlock()
	if err := l.versions.Err(); err != nil || inUse >= version.Oldest {
		return err
	}
	first := version.Newest
	if founded {
		first = version.Oldest
	}
	if err := l.versions.Require(first); err != nil {
		l.versions.Stop(err)
		return err
	}
	return l.propose(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: first}})
}

// mismatchNote names a process that this one cannot work with, if there is one. Such a process
// looks absent, so this explains a stalled catalog better than any note about who is missing.
func (c *coordinator) mismatchNote() *string {
	for _, fault := range c.pool.Faults() {
		if strings.Contains(fault.Cause, version.Incompatible) {
			return new(fmt.Sprintf("%s cannot work with %s: %s", c.Name, fault.Address, fault.Cause))
		}
	}
	return nil
}
