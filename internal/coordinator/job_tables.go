package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// ListJobTables implements api.AdminServer.
func (c *coordinator) ListJobTables(r *api.ListJobTablesRequest, stream grpc.ServerStreamingServer[api.ListJobTablesResponse]) error {
	l, job, err := c.job(stream.Context(), r.Id)
	if err != nil {
		return err
	}
	if job.Backup != nil {
		return refusal(fmt.Errorf("job %s is a backup; `longshore inspect URL --list` lists its tables", job.Id))
	}
	for page := range slices.Chunk(l.jobTables(job), listChunk) {
		if err := stream.Send(&api.ListJobTablesResponse{Tables: page}); err != nil {
			return err
		}
	}
	return nil
}

// jobTables describes a restore's tables as of one moment, in the order of their names in the backup.
func (l *leader) jobTables(job *pb.JobRecord) (tables []*api.JobTable) {
	var layout *catalog.Catalog
	var abandoned []*pb.TableRecord
	l.change(func() { layout, abandoned = l.view.Layout(), l.view.Abandoned(job) })
	for t := range layout.TablesOf(job) {
		if t.State != pb.TableRecord_DROPPING {
			tables = append(tables, describeJobTable(job, t, t.Name))
		}
	}
	for _, t := range abandoned {
		tables = append(tables, describeJobTable(job, t, ""))
	}
	slices.SortFunc(tables, func(a, b *api.JobTable) int { return strings.Compare(a.Name, b.Name) })
	return tables
}

func describeJobTable(job *pb.JobRecord, t *pb.TableRecord, clusterName string) *api.JobTable {
	table := &api.JobTable{
		Name: strings.TrimPrefix(cmp.Or(t.RestoredName, t.Name), job.Request.Prefix), State: "restored", ClusterName: clusterName,
		Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, OpenedUnixMs: t.OpenedMs, Reason: t.Reason,
	}
	if t.Standby != 0 {
		table.Name = strings.TrimPrefix(t.Name, job.Request.Prefix)
	} else if t.Version > 0 && t.RestoredName == "" { // renamed by the first release
		table.Name, table.Reason = "", "renamed to "+t.Name+"; its name in the backup was not recorded"
	}
	if state := t.Shown(); state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED {
		table.State = strings.ToLower(state.String())
	}
	if t.Unreported {
		table.OpenedUnixMs, table.Reason = 0, catalog.UnreportedNote
	}
	if restore.Ranged(job.Request) {
		table.Reason = "only a range of its keys was restored, and is counted here"
	}
	if t.Standby != 0 {
		table.OpenedUnixMs = 0
	}
	if t.Staged {
		table.ClusterName = ""
	}
	if t.Staged && t.Unreported {
		table.Reason = "it is verified, and has yet to be swapped in"
	}
	return table
}

// selectionOf returns what a restore was asked for. A job of the first release has only its request, and so no counts.
func selectionOf(job *pb.JobRecord) *api.Selection {
	if r := job.Request; job.Selection == nil && r != nil {
		return &api.Selection{Tables: r.Tables, Exclude: r.Exclude, Prefix: r.Prefix}
	}
	if b := job.Backup; job.Selection == nil && b != nil {
		return &api.Selection{Tables: b.Request.Tables}
	}
	return job.Selection
}
