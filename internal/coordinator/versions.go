package coordinator

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/version"
)

// UseGate implements raftgroup.Content.
func (c *coordinator) UseGate(gate *version.Gate) { c.versions = gate }

// followVersion passes the catalog's versions to the gate after each change. It fails with version.ErrTooOld
// if this program lacks them. A catalog that has no version yet is an earlier release's, and leaves the folder unmarked.
func (c *coordinator) followVersion() error {
	var required, inUse uint32
	c.read(func() { required, inUse = c.catalog.RequiredVersion(), c.catalog.Version() })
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

// setFirstVersion gives a blank catalog the oldest version. It may only stand in for a lost one, whose version is unknown until that is recovered.
func (l *leader) setFirstVersion() error {
	var inUse uint32
	l.read(func() { inUse = l.catalog.Version() })
	if err := l.versions.Err(); err != nil || inUse >= version.Oldest || !l.blank() {
		return err
	}
	return l.propose(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: version.Oldest}})
}

// raiseNewCluster does what `upgrade finish` does, for a catalog that has just been founded.
// If a process is down or runs an older release, that is left to the operator.
func (l *leader) raiseNewCluster() {
	ctx, cancel := context.WithTimeout(l.ctx, 2*silence)
	defer cancel()
	for l.versions.InUse() < version.Newest {
		state, err := l.Upgrade(ctx, &api.UpgradeRequest{Finish: true})
		if err != nil {
			l.Log.Warn("the new cluster does not use its newest version; see `longshore upgrade`", "error", err)
		}
		if err != nil || state.ClusterVersion == state.RequiredVersion {
			return
		}
		l.wakeSessions()
		parallel.Sleep(ctx, 100*time.Millisecond)
	}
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
