package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// issue returns an operator whose commands and clients use new credentials.
func (o *operator) issue(role, name string, flags ...string) *operator {
	o.Helper()
	holder := *o
	holder.dir = filepath.Join(o.work, name)
	o.run(append([]string{"cert", "issue", "--role", role, "--name", name, "--to", holder.dir}, flags...)...)
	return &holder
}

// kvAt connects to one node with a holder's credentials.
func (o *operator) kvAt(node string, holder *operator) api.KVClient {
	return api.NewKVClient(o.connectAs(holder, node))
}

func (o *operator) connectAs(holder *operator, process string) grpc.ClientConnInterface {
	folder, err := trust.Load(holder.dir)
	o.must(err)
	pool := rpc.NewPool(folder, o.dial)
	o.Cleanup(pool.Close)
	for _, p := range o.processes().Processes() {
		if p.Name == process {
			return pool.Conn(p.Advertise)
		}
	}
	return nil
}

func (o *operator) awaitRefusalAt(node string, holder *operator) {
	o.Helper()
	kv := o.kvAt(node, holder)
	o.eventually(func() error {
		ctx, cancel := context.WithTimeout(o.ctx, 2*time.Second)
		defer cancel()
		_, err := kv.Get(ctx, &api.GetRequest{Table: "orders", Key: []byte("k")})
		return unless(api.ReasonOf(err) == api.Reason_REASON_PERMISSION_DENIED, "%s answers %v", node, err)
	})
}

func TestLimitedCredentialsStayWithinTheirLimits(t *testing.T) {
	simulate(t, func(o *operator) {
		key := []byte("k")
		s := o.importData("b", contents{"a/orders": {"k": "restored"}, "a/users": {"k": "user"}, "b/orders": {"k": "secret"}})
		o.up(3)
		o.restore(s.url)
		app, reader := o.issue("client", "app", "--tables", "a/*"), o.issue("client", "reader", "--read-only", "--ttl", "1d")
		monitor, alice := o.issue("monitor", "watcher"), o.issue("operator", "alice")

		app.run("put", "a/orders", "k", "written")
		app.run("table", "wait", "*")
		app.checkExport(contents{"a/orders": {"k": "written"}, "a/users": {"k": "user"}})
		reader.run("get", "b/orders", "k")
		monitor.run("jobs")
		monitor.fail("get", "b/orders", "k").says("permission denied")
		monitor.fail("table", "create", "t").says("permission denied")
		for _, c := range []*client.Client{app.client(), reader.client()} {
			w := c.NewWriter(o.ctx)
			for i, err := range []error{
				c.Put(o.ctx, "b/orders", key, nil), c.Delete(o.ctx, "b/orders", key), c.PutIf(o.ctx, "b/orders", key, nil, client.Absent()),
				c.Batch("b/orders").Delete(key).Commit(o.ctx), errors.Join(w.Put("b/orders", key, nil), w.Flush()),
			} {
				if !errors.Is(err, client.ErrPermissionDenied) {
					o.Errorf("write %d gave %v", i, err)
				}
			}
		}

		// A node forwards under its own certificate, and may have the route from another caller.
		other, err := o.kvAt("node-1", o).Scan(o.ctx, &api.ScanRequest{Table: "b/orders"})
		o.must(err)
		kv := o.kvAt("node-1", app)
		if got, err := kv.GetMany(o.ctx, &api.GetManyRequest{Table: "b/orders", Keys: [][]byte{key}}); api.ReasonOf(err) != api.Reason_REASON_PERMISSION_DENIED {
			o.Errorf("a forwarded read gave %v, %v", got, err)
		}
		if got, err := kv.Scan(o.ctx, &api.ScanRequest{Table: "a/orders", TableId: other.TableId}); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
			o.Errorf("a scan by another table's id gave %v, %v", got, err)
		}

		c := app.client()
		for _, table := range []string{"a/orders", "a/users"} {
			o.must(c.Put(o.ctx, table, key, []byte("old")))
		}
		alice.run("table", "rename", "a/users", "b/users")
		if got, err := c.Get(o.ctx, "a/users", key); !errors.Is(err, client.ErrNoSuchTable) {
			o.Errorf("a table that has left the scope gave %q, %v", got, err)
		}
		app.fail("get", "b/users", "k").says("permission denied")
		o.restore(s.url, "--tables", "a/orders", "--replace", "--keep-old", "old/")
		if got, err := c.Get(o.ctx, "a/orders", key); string(got) != "restored" {
			o.Errorf("a replaced table gave %q, %v", got, err)
		}
		app.checkExport(contents{"a/orders": {"k": "restored"}})

		logged := regexp.MustCompile(`"operator action".*"credentials":"alice".*ChangeTable.*b/users`)
		if !slices.ContainsFunc(allCoordinators, func(name string) bool {
			text, _ := os.ReadFile(o.processes().LogFile(name))
			return logged.Match(text)
		}) {
			o.Error("no coordinator has logged who renamed the table")
		}

		o.issue("client", "unused")
		o.fail("cert", "revoke", "raeder").says("nothing was revoked")
		alice.fail("cert", "revoke", "unused").says("--force")
		o.run("cert", "revoke", "unused")     // the authority's folder lists it
		alice.run("cert", "revoke", "unused") // a repeat
		alice.run("cert", "revoke", "reader") // it has connected
		if got := decode[struct{}](o.run("cert", "revocations", "--json")); len(got) != 2 {
			o.Errorf("the revocations are %v", got)
		}
	})
}

func TestAnApplicationManagesOnlyItsOwnTables(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "b/secret")
		o.run("put", "b/secret", "k", "v")
		app, plain := o.issue("client", "app", "--tables", "a/*", "--manage-tables"), o.issue("client", "plain", "--tables", "a/*")
		o.fail("cert", "issue", "--role", "client", "--name", "plain", "--tables", "a/*", "--manage-tables", "--to", plain.dir).says("renewing keeps")
		o.start("cert", "issue", "--role", "client", "--read-only", "--manage-tables", "--to", "other").exits(2)

		app.run("table", "create", "a/one")
		app.run("put", "a/one", "k", "v")
		app.run("table", "rename", "a/one", "a/two")
		app.run("get", "a/two", "k").prints("v\n")
		app.run("table", "drop", "--tables", "*", "--yes")
		for _, refused := range [][]string{{"create", "b/new"}, {"drop", "b/secret"}, {"rename", "b/secret", "a/mine"}} {
			app.fail(append([]string{"table"}, refused...)...).says("longshore: permission denied")
		}
		plain.fail("table", "create", "a/one").says("--manage-tables")
		app.fail("freeze").says("permission denied")

		c := app.client()
		expect := func(err, want error) {
			o.Helper()
			if !errors.Is(err, want) {
				o.Errorf("got %v, want %v", err, want)
			}
		}
		o.kill(o.leadingCoordinator())
		expect(c.CreateTable(o.ctx, "a/t"), nil)
		expect(c.Put(o.ctx, "a/t", []byte("k"), nil), nil)
		expect(c.CreateTable(o.ctx, "a/t"), client.ErrTableExists)
		expect(plain.client().DropTable(o.ctx, "a/t"), client.ErrPermissionDenied)
		expect(c.DropTable(o.ctx, "a/t"), nil)
		expect(c.DropTable(o.ctx, "a/t"), client.ErrNoSuchTable)
		expect(c.DropTable(o.ctx, "b/secret"), client.ErrPermissionDenied)
		expect(c.CreateTable(o.ctx, "b/secret"), client.ErrPermissionDenied)

		// Another table's id under a name of its own neither drops that table nor reveals its name.
		secret := decode[struct {
			ID uint64 `json:"id"`
		}](o.run("tables", "--json"))[0].ID
		drop := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Tables: []*api.NamedTable{{Id: secret, Name: "a/t"}}}
		_, err := api.NewAdminClient(o.connectAs(app, o.leadingCoordinator())).ChangeTable(o.ctx, drop)
		if api.ReasonOf(err) != api.Reason_REASON_REFUSED || strings.Contains(err.Error(), "secret") {
			o.Errorf("a drop by another table's id gave %v", err)
		}
		o.checkExport(contents{"b/secret": {"k": "v"}})

		logged := regexp.MustCompile(`"operator action".*"credentials":"app".*ChangeTable.*a/two`)
		if !slices.ContainsFunc(allCoordinators, func(name string) bool {
			text, _ := os.ReadFile(o.processes().LogFile(name))
			return logged.Match(text)
		}) {
			o.Error("no coordinator has logged who changed the table")
		}
		o.kill()
		expect(c.CreateTable(o.ctx, "a/late"), client.ErrUnavailable)
	})
}

func TestARevocationOutlastsRestartsAndAForcedRecovery(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		app, alice := o.issue("client", "app"), o.issue("operator", "alice")
		alice.fail("cert", "revoke", "alice").says("in use")
		o.keepers()
		o.kill()
		earlier := map[string]string{}
		for _, name := range []string{"node-2", "node-3"} {
			earlier[name] = o.snapshot(name)
		}
		o.launch(append([]string{"node-1", "node-2"}, allCoordinators...)...)
		waiting := app.start("table", "wait", "never")
		alice.fail("cert", "revoke", "app", "--force").says("is revoked, but", ": node-3;") // the wait may not have connected yet
		o.fail("cert", "revoke", "alice").says("is revoked, but", ": node-3;")
		waiting.exits(1).says("revoked")
		o.awaitRefusalAt("node-1", alice)
		o.awaitRefusalAt("node-2", alice)
		awaitCoordinatorsRefusal := func(name string) {
			admin := api.NewAdminClient(o.connectAs(alice, name))
			o.eventually(func() error {
				_, err := admin.ListRevocations(o.ctx, &api.ListRevocationsRequest{})
				return unless(api.ReasonOf(err) == api.Reason_REASON_PERMISSION_DENIED, "%s answers %v", name, err)
			})
		}
		awaitCoordinatorsRefusal("coordinator-1")
		o.must(o.processes().Stop(o.ctx, "coordinator-1")) // it stores the list just after it begins to refuse

		o.kill(allCoordinators...)
		o.launch("node-3")
		o.awaitRefusalAt("node-3", app) // it can only have heard from the other nodes
		o.must(o.processes().Down(o.ctx))
		o.launch("node-1")
		o.awaitRefusalAt("node-1", app) // and this only from its disk

		o.kill()
		o.launch("coordinator-1")
		awaitCoordinatorsRefusal("coordinator-1") // likewise
		o.loseDisks("coordinator-2")
		o.launch("coordinator-2")
		awaitCoordinatorsRefusal("coordinator-2") // it can only have heard from the other

		type revocation struct {
			Name string `json:"name"`
			By   string `json:"revoked_by"`
		}
		listed := func() error {
			got := decode[revocation](o.run("cert", "revocations", "--json"))
			return unless(len(got) == 2 && got[0] == revocation{"app", "alice"}, "the revocations are %v", got)
		}

		// The catalog goes back to before the revocations, and only one disk still has them.
		o.kill()
		o.loseDisks(allCoordinators...)
		o.launch(allCoordinators...)
		for name, snapshot := range earlier {
			o.rollBack(name, snapshot)
			o.launch(name)
		}
		o.run("recover", "--catalog", "--force", "--yes")
		if listed() == nil {
			o.Fatal("the old disks have the revocations")
		}
		o.launch("node-1")
		o.eventually(listed)
		alice.fail("jobs").says("revoked")
		o.awaitRefusalAt("node-2", app)
	})
}

func TestTheAuthorityChangesWithoutAStop(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		app, leaked := o.issue("operator", "app"), o.issue("client", "leaked")
		next, nodes := filepath.Join(o.work, "next"), filepath.Join(o.dir, "credentials")
		o.run("init", "--dir", next, "--replaces", o.dir)
		o.run("cert", "issue", "--cluster", next, "--role", "node", "--to", next+"-node")
		o.run("cert", "issue", "--cluster", next, "--role", "operator", "--to", next+"-app")
		replace := func(file, in string, from ...string) {
			var all []byte
			for _, dir := range from {
				data, err := os.ReadFile(filepath.Join(dir, file))
				o.must(err)
				all = append(all, data...)
			}
			o.must(os.WriteFile(filepath.Join(in, file), all, 0o600))
		}
		replace(trust.AuthorityFile, leaked.dir, o.dir, next)
		for _, round := range []func(dir, issued string){
			func(dir, _ string) { replace(trust.AuthorityFile, dir, o.dir, next) },
			func(dir, issued string) {
				replace(trust.CertificateFile, dir, issued)
				replace(trust.KeyFile, dir, issued)
			},
			func(dir, _ string) { replace(trust.AuthorityFile, dir, next) },
		} {
			leaked.run("get", "orders", "k")
			round(nodes, next+"-node")
			round(app.dir, next+"-app")
			for _, p := range o.processes().Processes() {
				o.must(o.processes().Stop(o.ctx, p.Name))
				app.run("get", "orders", "k")
				o.launch(p.Name)
				o.eventually(func() error {
					c := app.start("status")
					return unless(c.status() == 0 && !slices.ContainsFunc(app.members(), func(m member) bool { return !m.Live }) && app.start("verify").status() == 0, "%s", c)
				})
			}
		}
		app.createWithValue(want, "later")
		app.checkExport(want)
		if value, err := o.getAfresh(leaked.dir, "orders", "k"); err == nil {
			o.Errorf("the old authority's credentials read %q", value)
		}
	})
}
