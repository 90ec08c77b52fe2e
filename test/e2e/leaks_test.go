package e2e

import (
	"encoding/base64"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestAMonitorSeesNoKeyOfARollback(t *testing.T) {
	simulate(t, func(o *operator) {
		const secret = "customer-9"
		o.up(3)
		o.run("table", "create", "orders")
		o.run("put", "orders", secret, "before")
		o.run("backup", "--repo", o.store.url("repo"))
		o.run("put", "orders", secret, "after")
		o.run("restore", o.store.url("repo"), "--replace", "--key-start", secret, "--id", "undo")
		o.run("job", "show", "undo").shows(secret)

		monitor := o.issue("monitor", "watcher")
		monitor.run("job", "show", "undo").shows("only a range")
		for _, command := range [][]string{{"job", "show", "undo"}, {"jobs"}, {"status"}, {"shards"}, {"tables"}} {
			said := monitor.run(command...).stdout.String() + monitor.run(append(command, "--json")...).stdout.String()
			if strings.Contains(said, secret) || strings.Contains(said, base64.RawStdEncoding.EncodeToString([]byte(secret))) {
				o.Errorf("%v shows the key:\n%s", command, said)
			}
		}
	})
}

func TestALimitedClientLearnsNothingFromAnothersToken(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "secret")
		create := func(by *operator, name string) (err error) {
			for _, coordinator := range allCoordinators {
				request := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: name, Token: 1}
				if _, err = api.NewAdminClient(o.connectAs(by, coordinator)).ChangeTable(o.ctx, request); api.ReasonOf(err) != api.Reason_REASON_NOT_LEADER {
					break
				}
			}
			return err
		}
		for range 2 { // the second answer is the one that the catalog has kept
			if err := create(o, "secret"); !api.FailureOf(err).GetNameTaken() {
				o.Fatalf("a taken name gave %v", err)
			}
		}
		app := o.issue("client", "app", "--tables", "app/*", "--manage-tables")
		for range 2 {
			o.must(create(app, "app/orders"))
		}
		app.run("put", "app/orders", "k", "v")
	})
}

func TestARestoreRevokesNoNodeThatIsStopped(t *testing.T) {
	o := newOperator(t)
	single := filepath.Join(o.work, "single")
	o.up(4)
	o.createWithValue(contents{}, "orders")
	o.run("cert", "revoke", "node-4", "--force")
	o.run("backup", "--to", single)
	o.loseDisks(slices.Concat(allCoordinators, nodeNames(4))...)
	o.forgetCluster()
	o.issueOwn("node-4")
	o.up(4)
	o.fail("restore", single).says("processes of this one use: node-4")

	o.kill("node-4")
	o.fail("restore", single).says("node-4")
	o.kill(allCoordinators...) // so that none remembers the node's credentials
	o.launch(allCoordinators...)
	o.fail("restore", single).says("may use", "node-4", allowMissing)
	o.run("restore", single, allowMissing).says("not revoked", "node-4")
	o.launch("node-4")
	o.awaitRejoined("node-4")
}
