package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/process/local"
)

func TestRemovingACoordinatorLeavesANodeOfTheSameNameAlone(t *testing.T) {
	const name = "coordinator-3"
	o := newOperator(t)
	cluster, err := local.Open(o.dir, local.Options{Nodes: 4, Binary: binary})
	o.must(err)
	spare := cluster.Nodes()[3].Listen
	o.up(3)
	o.start("serve", "node", "--cluster", filepath.Join(o.dir, "credentials"), "--data", filepath.Join(o.work, "namesake"),
		"--name", name, "--advertise", spare, "--listen", spare)
	o.run("nodes", "--wait", "4")
	o.kill(name)
	o.fail("node", "remove", name).says("coordinator/"+name, "node/"+name)
	o.fail("recover", "--gone", name, "--yes").says("coordinator/" + name)
	o.run("node", "remove", "coordinator/"+name)
	left := slices.DeleteFunc(o.members(), func(m member) bool { return m.Name != name })
	if len(left) != 1 || left[0].Role != api.RoleNode || left[0].State != api.NodeActive {
		t.Errorf("what is left of that name is %+v", left)
	}
}

func TestARepeatedRemovalLeavesTheSuccessorAlone(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(4)
		admin := o.adminAPI()
		for i, name := range []string{"node-4", "coordinator-3"} {
			request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_REMOVE, Name: name, Token: uint64(i + 1)}
			remove := func() error {
				reply, err := admin.ChangeNode(o.ctx, request)
				return errors.Join(err, unless(reply.GetReplicasLeft() == 0, "it waits: %v", reply))
			}
			serves := func() error {
				members := o.members()
				return unless(slices.ContainsFunc(members, func(m member) bool { return m.Name == name && m.Live && m.State == api.NodeActive }), "%+v", members)
			}
			o.eventually(remove)
			o.kill(name)
			o.wipe(name)
			o.must(o.processes().Start(name))
			o.eventually(serves)
			o.eventually(remove)
			o.eventually(serves)
		}
	})
}
