package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/longshore-db/longshore/api"
)

func TestABlankCatalogServesOnlyTheCallsThatSaySo(t *testing.T) {
	simulate(t, func(o *operator) {
		o.launch(o.blankCluster(3)...)
		o.run("nodes", "--wait", "3")
		served := []string{"Status", "ListNodes", "ListServers", "Bootstrap", "PlanCatalogRecovery", "RecoverCatalog"}
		refused := map[string]proto.Message{
			"Restore":         &api.RestoreRequest{Url: "file://" + o.work},
			"Backup":          &api.BackupRequest{Url: "file://" + o.work + "/backup"},
			"GetJob":          &api.GetJobRequest{Id: "job"},
			"ListJobTables":   &api.ListJobTablesRequest{Id: "job"},
			"ControlJob":      &api.ControlJobRequest{Id: "job", Action: api.ControlJobRequest_ACTION_CANCEL},
			"ListJobs":        &api.ListJobsRequest{AcceptUnconfirmed: true},
			"ListShards":      &api.ListShardsRequest{AcceptUnconfirmed: true},
			"ListTables":      &api.ListTablesRequest{AcceptUnconfirmed: true},
			"WaitTables":      &api.WaitTablesRequest{Patterns: []string{"t"}},
			"Locate":          &api.LocateRequest{Table: "t"},
			"ChangeTable":     &api.ChangeTableRequest{Name: "t", Action: api.ChangeTableRequest_ACTION_CREATE},
			"ChangeNode":      &api.ChangeNodeRequest{Name: "node-1", Action: api.ChangeNodeRequest_ACTION_REMOVE},
			"Freeze":          &api.FreezeRequest{},
			"LimitRepair":     &api.LimitRepairRequest{},
			"Recover":         &api.RecoverRequest{Gone: "node-1"},
			"Diff":            &api.DiffRequest{Url: "file://" + o.work},
			"Verify":          &api.VerifyRequest{},
			"Upgrade":         &api.UpgradeRequest{Finish: true},
			"Revoke":          &api.RevokeRequest{Name: "app", Force: true},
			"ListRevocations": &api.ListRevocationsRequest{},
		}
		check := func(service, method string) {
			if slices.Contains(served, method) {
				return
			} else if refused[method] == nil {
				o.Fatalf("%s needs a request in this test", method)
			}
			o.eventually(func() error { // the leader may change
				ctx, cancel := context.WithCancel(o.ctx)
				defer cancel()
				stream, err := o.connectAs(o, o.leadingCoordinator()).NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/"+service+"/"+method)
				if err != nil {
					return err
				}
				_ = stream.SendMsg(refused[method]) // RecvMsg has the cause
				if err = stream.RecvMsg(new(emptypb.Empty)); err == nil {
					o.Fatalf("%s was answered", method)
				}
				return unless(strings.Contains(err.Error(), "longshore bootstrap"), "%s failed with %v", method, err)
			})
		}
		for _, service := range []*grpc.ServiceDesc{&api.Admin_ServiceDesc, &api.Directory_ServiceDesc} {
			for _, m := range service.Methods {
				check(service.ServiceName, m.MethodName)
			}
			for _, s := range service.Streams {
				check(service.ServiceName, s.StreamName)
			}
		}
	})
}

// To the coordinators, two nodes that are down look like two that have gone on with their clones.
func TestListsThatTooFewNodesConfirmSaySo(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restored(3, small)
		o.createWithValue(contents{}, "orders")
		o.keepers()
		o.kill("node-1", "node-2")
		for row, listing := range map[string]*command{
			"orders": o.start("tables", "--timeout", "20s"), "node-3": o.start("shards"), "succeeded": o.start("jobs"),
		} {
			listing.exits(1).says("may be out of date")
			listing.shows(row)
		}
	})
}

func TestTablesAreListedWithoutACoordinatorAndMostNodes(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		o.keepers()
		members := o.members()
		follower := members[slices.IndexFunc(members, func(m member) bool { return m.Role == "coordinator" && !m.Leader })]
		o.kill("node-2", "node-3", follower.Name)
		for _, kind := range []string{"catalog_keepers_away", "coordinator_away", "node_away", "too_few_nodes"} {
			o.eventually(func() error {
				status := o.start("status", "--json")
				return unless(status.status() == 1 && strings.Contains(status.stdout.String(), `"`+kind+`"`), "%s", status)
			})
		}
		o.fail("tables", "--timeout", "20s").says("may be out of date").shows("orders")
	})
}
