package process

import (
	"context"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A process deletes stored data only on proof that it is not the last copy. That a record is missing, or no longer names
// the process, is only a reason to ask. The proof is the leading coordinator's answer that the tables were dropped, or that
// other replicas serve the keys now, and it counts only if vouches says so.
//
// Three kinds of data need no such answer: a dropped table's pairs, once the drop is committed in the shard's log; a copy
// that a snapshot replaces, once the snapshot is durably in its place; and whatever holds only a backup's contents, such as
// downloads and the replicas of tables that have not opened. A copy from before a recovery of its keys is saved in a file first.

const (
	// askTimeout bounds the wait for an answer.
	askTimeout = 5 * time.Second
	// askPause is how often a process that keeps something asks again.
	askPause = time.Second
)

// vouches reports whether an answer is from the catalog that a disk has followed, and no older than the disk knows that to have been.
func vouches(answer *pb.DeletionResponse, disk engine.Identity) bool {
	return sameLineage(answer, disk) && answer.TableMark >= disk.TableMark && !disk.Outran
}

func sameLineage(answer *pb.DeletionResponse, disk engine.Identity) bool {
	return disk.Cluster != 0 && answer.GetCluster() == disk.Cluster && answer.Lineage == disk.Lineage
}

// A Holder has copies of shards that it wants to delete.
type Holder interface {
	// Ask adds its questions to a request, with what it has had to keep. decide then gets the answers, in the same order.
	// It is not called if no coordinator answers.
	Ask(*pb.DeletionRequest) (decide func([]*pb.SpareKeys))
}

// A Custodian keeps a disk's identity up to date, and deletes what the catalog proves to be spare.
type Custodian struct {
	Config
	Disk    *engine.Disk
	Control pb.ControlClient
	// History returns how far this run has followed the catalog, or zero if it has not begun to.
	History func() engine.History
	// Holder is nil in a coordinator. It sends Wake when it has a new question.
	Holder Holder
	Wake   parallel.Signal

	setAside []engine.SetAside
	listed   bool // setAside has been read
	reported bool // the leader may have been told of something that is kept, if only by an earlier run
	settled  bool // the holder had no copy to ask about
}

// Run returns when ctx ends.
func (c *Custodian) Run(ctx context.Context) {
	c.reported = true
	ticker := time.NewTicker(askPause)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-c.Wake:
		case <-ctx.Done():
			return
		}
		// Only once this run has joined does the catalog stop counting the last run's replicas as running.
		if history := c.History(); history.Cluster != 0 {
			if err := c.ask(ctx, history); err != nil {
				c.Log.Debug("cannot find out yet what may be deleted", "error", err)
			}
			if !c.settled {
				history.RecoveredGen = 0
			}
			if err := c.Disk.UpdateIdentity(func(id *engine.Identity) { id.Follow(history) }); err != nil {
				c.Log.Debug("the data folder's identity is behind", "error", err)
			}
		}
	}
}

func (c *Custodian) ask(ctx context.Context, history engine.History) (err error) {
	if !c.listed {
		c.setAside, err = c.Disk.ListSetAside()
		c.listed = err == nil
	}
	request := &pb.DeletionRequest{Name: c.Name, Disk: c.Disk.DiskID()}
	decide := func([]*pb.SpareKeys) {}
	if c.Holder != nil {
		decide = c.Holder.Ask(request)
	}
	for _, aside := range c.setAside {
		request.SetAside = append(request.SetAside, strings.ToValidUTF8(strings.Join(aside.Paths, ", "), "?"))
	}
	reports := len(request.Kept)+len(request.SetAside) > 0
	if c.settled = len(request.Copies) == 0; c.settled && !reports && !c.reported && !request.Complete {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := c.Control.CheckDeletion(ctx, request)
	if err != nil {
		return err
	}
	c.reported = reports
	own := c.Disk.Identity()
	if own.Follow(history); !vouches(answer, own) {
		answer.Spare = make([]*pb.SpareKeys, len(request.Copies))
	}
	decide(answer.Spare)
	return c.deleteSetAside(answer)
}

// deleteSetAside needs every shard to serve, since damaged contents cannot say which keys they have.
// It does not wait for third copies, which may need that very space. A node's contents from before a recovery
// of any shard may have what that lost, so they are left to the operator.
func (c *Custodian) deleteSetAside(answer *pb.DeletionResponse) (err error) {
	for _, aside := range c.setAside {
		c.listed = false // the operator may delete it too
		switch id := aside.Identity; {
		case vouches(answer, id) && answer.AllServed && (c.Holder == nil || answer.RecoveredGen <= id.RecoveredGen):
			err = c.Disk.DeleteSetAside(aside)
		case sameLineage(answer, id) && answer.TableMark < id.TableMark && !id.Outran:
			err = c.Disk.MarkOutran(aside)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
