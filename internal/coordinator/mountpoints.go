package coordinator

import (
	"fmt"
	"strings"

	"github.com/longshore-db/longshore/internal/pb"
)

// A volume that is not mounted leaves an empty folder, which is also how an operator replaces a disk. Nothing on the machine
// need show the difference, so the catalog remembers where each node's volume was mounted.

// knowsMountPoints is the cluster version from which it does.
const knowsMountPoints = 7

// checkMounted refuses a new disk whose folder lies beneath the place where the node's last volume was mounted. old may be nil.
func checkMounted(old *pb.NodeRecord, h *pb.Hello) error {
	at, was := h.Place, old.GetMountPoint()
	replaces := old.GetDisk() != h.Disk && old.GetState() != pb.NodeRecord_GONE
	if !replaces || at == nil || at.MarkedNew || len(at.MountPoint) >= len(was) || !strings.HasPrefix(at.Folder+"/", was+"/") {
		return nil
	}
	return fmt.Errorf("the data of %s was on a volume at %s, where nothing is mounted now; stop it, mount the volume and start it again. "+
		"If the folder is meant to replace that volume, create an empty file named NEW in %s, and restart the node", h.Name, was, at.Folder)
}

// mountPointOf returns what a node's record may say of its mount point. The caller holds the lock.
func (l *leader) mountPointOf(h *pb.Hello) string {
	if l.view.Version() < knowsMountPoints || l.versions.InUse() < knowsMountPoints {
		return ""
	}
	return h.Place.GetMountPoint()
}

// noteMountPoints records those of the nodes that joined under an earlier cluster version, as all of a new cluster's do.
func (l *leader) noteMountPoints() error {
	if commands := l.missingMountPoints(); len(commands) > 0 {
		return l.propose(commands...)
	}
	return nil
}

func (l *leader) missingMountPoints() (commands []*pb.Command) {
	defer l.rlock()()
	for _, s := range l.sessions {
		if point := l.mountPointOf(s.hello); point != l.view.Node(s.node).GetMountPoint() {
			commands = append(commands, &pb.Command{Kind: &pb.Command_NoteMountPoint{NoteMountPoint: &pb.NodeRecord{Name: s.node, Disk: s.disk, MountPoint: point}}})
		}
	}
	return commands
}
