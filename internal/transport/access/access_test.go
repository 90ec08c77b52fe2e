package access

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// requests returns a request for each public method, which names the table if it can.
func requests(t *testing.T, table string) map[string]proto.Message {
	all := map[string]proto.Message{}
	protoregistry.GlobalFiles.RangeFilesByPackage("longshore.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				kind, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
				if err != nil {
					t.Fatal(err)
				}
				request, fields := kind.New(), method.Input().Fields()
				if field := fields.ByName("table"); field != nil {
					request.Set(field, protoreflect.ValueOfString(table))
				} else if field := fields.ByName("patterns"); field != nil {
					request.Mutable(field).List().Append(protoreflect.ValueOfString(table))
				}
				all[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = request.Interface()
			}
		}
		return true
	})
	return all
}

func allows(h trust.Holder, method string, request any) bool {
	return GrantTo(h).Check(Needs(method, request), method, request) == nil
}

func TestEveryPublicMethodHasARule(t *testing.T) {
	all := requests(t, "t")
	for method := range all {
		if methods[method] == 0 {
			t.Errorf("%s has no rule in rules.go, so nobody may call it", method)
		}
	}
	if len(all) != len(methods) {
		t.Errorf("%d methods have %d rules", len(all), len(methods))
	}
}

func TestWhatHasNoRuleIsDenied(t *testing.T) {
	for _, role := range []trust.Role{"", trust.Client, trust.Monitor, trust.Operator, trust.Node} {
		for method, want := range map[string]bool{"/longshore.v1.KV/New": false, "/longshore.v1.New/Get": false, "/longshore.internal.New/Get": role == trust.Node} {
			if got := allows(trust.Holder{Role: role}, method, &api.GetRequest{}); got != want {
				t.Errorf("%q may call %s: %v", role, method, got)
			}
		}
	}
	if allows(trust.Holder{Role: trust.Client, Tables: []string{"*"}}, api.KV_Get_FullMethodName, &api.Pair{}) {
		t.Error("a scope admits a request that names no table")
	}
}

func TestWhatEachHolderMayCall(t *testing.T) {
	const reads, writes = "Get GetMany Scan Locate ListTables WaitTables ListServers", " Put Delete Commit WriteMany"
	scope := []string{"a/*", "shared"}
	for _, c := range []struct {
		holder      trust.Holder
		table, want string
	}{
		{trust.Holder{}, "t", ""},
		{trust.Holder{Role: trust.Client}, "t", reads + writes},
		{trust.Holder{Role: trust.Client, ReadOnly: true}, "t", reads},
		{trust.Holder{Role: trust.Client, Tables: scope}, "a/t", reads + writes},
		{trust.Holder{Role: trust.Client, Tables: scope, ReadOnly: true}, "shared", reads},
		{trust.Holder{Role: trust.Client, Tables: scope}, "shared2", "ListServers"},
		{trust.Holder{Role: trust.Client, Tables: scope}, "b/*", "ListServers"},
		{trust.Holder{Role: trust.Client, Tables: scope}, "", "ListServers"},
		{trust.Holder{Role: trust.Client, Tables: scope}, "*", "ListServers ListTables WaitTables"},
		{trust.Holder{Role: trust.Client, Tables: []string{""}}, "t", ""},
		{trust.Holder{Role: trust.Client, ManageTables: true}, "t", reads + writes + " ChangeTable"},
		{trust.Holder{Role: trust.Monitor}, "t", "ListServers ListTables WaitTables GetJob ListJobTables ListJobs ListShards ListNodes ListRevocations Status LimitRepair Upgrade"},
	} {
		var got []string
		for method, request := range requests(t, c.table) {
			if allows(c.holder, method, request) {
				got = append(got, method[strings.LastIndex(method, "/")+1:])
			}
		}
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(strings.FieldsSeq(c.want))) {
			t.Errorf("%s may call %v on %q, want %s", c.holder.Describe(), got, c.table, c.want)
		}
	}
	monitor := trust.Holder{Role: trust.Monitor}
	if allows(monitor, api.Admin_Upgrade_FullMethodName, &api.UpgradeRequest{Finish: true}) ||
		allows(monitor, api.Admin_LimitRepair_FullMethodName, &api.LimitRepairRequest{RateLimit: proto.Int64(0)}) {
		t.Error("a monitor may change a setting")
	}
}

func TestAChangeOfTablesNeedsEveryNameInTheScope(t *testing.T) {
	const create, drop, rename = api.ChangeTableRequest_ACTION_CREATE, api.ChangeTableRequest_ACTION_DROP, api.ChangeTableRequest_ACTION_RENAME
	in, out := &api.NamedTable{Id: 1, Name: "a/t"}, &api.NamedTable{Id: 2, Name: "b/t"}
	for request, want := range map[*api.ChangeTableRequest]bool{
		{Action: create, Name: "a/t"}:                              true,
		{Action: create, Name: "b/t"}:                              false,
		{Action: drop}:                                             false,
		{Action: drop, Tables: []*api.NamedTable{in}}:              true,
		{Action: drop, Tables: []*api.NamedTable{in, out}}:         false,
		{Action: drop, Tables: []*api.NamedTable{in}, Name: "b/t"}: false,
		{Action: rename, Name: "a/t", NewName: "a/u"}:              true,
		{Action: rename, Name: "a/t", NewName: "b/t"}:              false,
		{Action: rename, Name: "b/t", NewName: "a/t"}:              false,
	} {
		holder := trust.Holder{Role: trust.Client, Tables: []string{"a/*"}}
		if allows(holder, api.Admin_ChangeTable_FullMethodName, request) {
			t.Errorf("a plain client may ask for %v", request)
		}
		if holder.ManageTables = true; allows(holder, api.Admin_ChangeTable_FullMethodName, request) != want {
			t.Errorf("%v is allowed: %v", request, !want)
		}
	}
}

func TestRevocationsJoinInAnyOrder(t *testing.T) {
	a, b := []*api.Revocation{{Name: "a"}}, []*api.Revocation{{Name: "b"}, {Name: "a"}}
	first := Revoked{}.With(a)
	one, other := first.With(b), Revoked{}.With(b).With(a)
	if first.Has("b") || !one.Has("b") || len(one.Unless(first.Digest())) != 2 || one.Unless(other.Digest()) != nil {
		t.Errorf("got %v, then %v, and in the other order %v", first, one, other)
	}
}

func BenchmarkCheck(b *testing.B) {
	for name, tables := range map[string][]string{"all": nil, "scoped": {"billing/*"}} {
		b.Run(name, func(b *testing.B) {
			g, request := GrantTo(trust.Holder{Role: trust.Client, Tables: tables}), &api.PutRequest{Table: "billing/invoices"}
			for b.Loop() {
				if err := g.Check(Needs(api.KV_Put_FullMethodName, request), api.KV_Put_FullMethodName, request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
