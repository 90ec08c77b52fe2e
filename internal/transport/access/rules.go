package access

import (
	"strings"

	"github.com/longshore-db/longshore/api"
)

// methods has a rule for each method of package api.
var methods = map[string]Right{
	api.KV_Get_FullMethodName:       Read,
	api.KV_GetMany_FullMethodName:   Read,
	api.KV_Scan_FullMethodName:      Read,
	api.KV_Put_FullMethodName:       Write,
	api.KV_Delete_FullMethodName:    Write,
	api.KV_Commit_FullMethodName:    Write,
	api.KV_WriteMany_FullMethodName: Write,

	api.Directory_Locate_FullMethodName:      Read,
	api.Directory_ListTables_FullMethodName:  ListTables,
	api.Directory_WaitTables_FullMethodName:  ListTables,
	api.Directory_ListServers_FullMethodName: Connect,

	api.Admin_GetJob_FullMethodName:          Observe,
	api.Admin_ListJobTables_FullMethodName:   Observe,
	api.Admin_ListJobs_FullMethodName:        Observe,
	api.Admin_ListShards_FullMethodName:      Observe,
	api.Admin_ListNodes_FullMethodName:       Observe,
	api.Admin_ListRevocations_FullMethodName: Observe,
	api.Admin_Status_FullMethodName:          Observe,

	api.Admin_ChangeTable_FullMethodName: ManageTables,

	api.Admin_Restore_FullMethodName:             Operate,
	api.Admin_Backup_FullMethodName:              Operate,
	api.Admin_ControlJob_FullMethodName:          Operate,
	api.Admin_ChangeNode_FullMethodName:          Operate,
	api.Admin_LimitRepair_FullMethodName:         Operate,
	api.Admin_Freeze_FullMethodName:              Operate,
	api.Admin_Bootstrap_FullMethodName:           Operate,
	api.Admin_Recover_FullMethodName:             Operate,
	api.Admin_PlanCatalogRecovery_FullMethodName: Operate,
	api.Admin_RecoverCatalog_FullMethodName:      Operate,
	api.Admin_Revoke_FullMethodName:              Operate,
	api.Admin_Diff_FullMethodName:                Operate,
	api.Admin_Verify_FullMethodName:              Operate,
	api.Admin_Upgrade_FullMethodName:             Operate,
}

// Needs returns the right that a call of a method, written /service/method, needs. With a nil request, it
// is enough for any request. A public method without a rule is closed to all, and any other service to all but nodes.
func Needs(method string, request any) Right {
	if right, listed := methods[method]; listed {
		if right == Operate && onlyAsks(request) {
			return Observe
		}
		return right
	}
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	switch service {
	case "longshore.transport.Paths", "grpc.health.v1.Health", "grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection":
		return Connect
	}
	if strings.HasPrefix(service, "longshore.v1.") {
		return 0
	}
	return Internal
}

// onlyForCoordinators reports whether a method reads or changes the catalog's copies, or the coordinators' own group.
func onlyForCoordinators(method string) bool {
	return strings.HasPrefix(method, "/longshore.internal.keeper.") || strings.HasPrefix(method, "/longshore.internal.quorum.")
}

// NeedsAtLeast returns the right without which no request of a method is allowed. It is checked before the request is read.
func NeedsAtLeast(method string) Right {
	if method == api.Admin_LimitRepair_FullMethodName || method == api.Admin_Upgrade_FullMethodName {
		return Observe // see onlyAsks
	}
	return Needs(method, nil)
}

// Changes reports whether a call that needs this right may change something.
func (r Right) Changes() bool { return r == Write || r == ManageTables || r == Operate }

// IsAction reports whether a request that needs this right is an operator's action or a change of tables, which the audit log records.
// Asking whether a node can be stopped yet is not. It still needs an operator, because repair relies on the last answer given.
func IsAction(right Right, request any) bool {
	node, _ := request.(*api.ChangeNodeRequest)
	return right == ManageTables || right == Operate && !node.GetCheckOnly()
}

// onlyAsks reports whether a request reads a setting that its method can also change.
func onlyAsks(request any) bool {
	switch r := request.(type) {
	case *api.LimitRepairRequest:
		return r.RateLimit == nil
	case *api.UpgradeRequest:
		return !r.Finish
	}
	return false
}
