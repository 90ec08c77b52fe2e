package coordinator

import (
	"context"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// CheckDeletion implements pb.ControlServer.
func (c *coordinator) CheckDeletion(ctx context.Context, r *pb.DeletionRequest) (*pb.DeletionResponse, error) {
	if err := rpc.CheckCaller(ctx, r.Name, rpc.Caller(ctx).Coordinator); err != nil && r.Name != "" {
		return nil, err
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	lock := l.lock
	if len(r.SetAside) > 0 {
		lock = l.lockClassified
	}
	defer lock()()
	v := l.view
	response := &pb.DeletionResponse{Cluster: v.Cluster(), Lineage: v.Lineage(), TableMark: v.TableMark(), AllServed: len(r.SetAside) > 0 && v.AllServed()}
	response.RecoveredGen = v.RecoveredGen()
	if r.Name == "" && r.Disk != 0 && len(r.SetAside) > 0 {
		response.AllServed = !v.MayNeedDisk(r.Disk)
	}
	for i, held := range r.Copies {
		if i > 0 && i%health.PieceShards == 0 {
			l.yield()
		}
		if l.ctx.Err() == nil {
			response.Spare = append(response.Spare, v.Spare(held))
		}
	}
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	v.NoteKept(r)
	return response, nil
}

// recordKept keeps the catalog's record of what nodes keep up to date, for a new leader that they cannot tell.
func (l *leader) recordKept() {
	for parallel.Sleep(l.ctx, beat) {
		var commands []*pb.Command
		l.read(func() { commands = l.view.ReviewKept() })
		if len(commands) > 0 {
			_ = l.propose(commands...) // the next beat tries again
		}
	}
}

// keepCustody runs this process's custodian until ctx ends.
func (c *coordinator) keepCustody(ctx context.Context) {
	control := pb.NewControlClient(rpc.NewLeader(c.pool, c.Folder.Coordinators))
	(&process.Custodian{Config: c.Config, Disk: c.quorum.Disk(), Control: control, History: c.history}).Run(ctx)
}

// bind ties the process and its folder to the catalog's cluster, before the next entry is applied. Nothing could
// vouch for a folder that was set aside with a catalog and no cluster, so it would never be deleted.
func (c *coordinator) bind() {
	select {
	case <-c.opened:
	default:
		return // serve calls it again
	}
	history, disk := c.history(), c.quorum.Disk()
	c.server.SetCluster(history.Cluster, c.pool)
	c.revocations.Join(history.Cluster)
	if history.Cluster == 0 || history.Cluster == disk.Identity().Cluster {
		return
	}
	if err := disk.UpdateIdentity(func(id *engine.Identity) { id.Follow(history) }); err != nil {
		c.Log.Debug("the data folder's identity is behind", "error", err) // the custodian tries again
	}
}

func (c *coordinator) history() engine.History {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return engine.History{Cluster: c.catalog.Cluster(), Lineage: c.catalog.Lineage(), TableMark: c.catalog.TableMark()}
}
