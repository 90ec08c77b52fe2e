package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestCoordinatorsOnOldDisksObeyNoRevokedOperator(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		former := o.issue("operator", "former")
		o.kill()
		old := map[string]string{}
		for _, name := range append([]string{"node-1"}, allCoordinators...) {
			old[name] = o.snapshot(name)
		}
		o.up(3)
		o.run("cert", "revoke", "former")
		o.kill()
		for name, disk := range old {
			o.rollBack(name, disk)
			o.launch(name)
		}
		for _, args := range [][]string{{"recover", "--catalog", "--force", "--yes"}, {"recover", "--gone", "node-2", "--yes"}} {
			o.eventually(func() error { // until the processes have met
				recovery := former.fail(args...)
				return unless(strings.Contains(recovery.stderr.String(), "may have missed revocations"), "%s", recovery)
			})
		}
		o.run("recover", "--catalog", "--force", "--yes") // this folder has the authority's key
	})
}

func TestAnOperatorWithoutTheAuthoritysKeyRecoversOnceMostNodesAnswer(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.loseDisks(allCoordinators...)
		o.launch(allCoordinators...)
		o.issue("operator", "alice").run("recover", "--catalog", "--force", "--yes")
		o.checkExport(want)
	})
}

// A follower that is told of a name does not put it in the log. So the others are as ignorant as one whose disk is stuck.
func TestACoordinatorLearnsRevocationsWithoutItsLog(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	former, node := o.issue("operator", "former"), *o
	node.dir = filepath.Join(o.dir, "credentials")
	o.createWithValue(contents{}, "orders")
	repository := filepath.Join(o.work, "repository") // a point shows the cluster's id
	o.run("backup", "--repo", repository)
	cluster, err := strconv.ParseUint(decode[struct {
		Cluster string `json:"cluster"`
	}](o.run("backups", "list", repository, "--json"))[0].Cluster, 16, 64)
	o.must(err)
	leader := o.leadingCoordinator()
	followers := slices.DeleteFunc(slices.Clone(allCoordinators), func(name string) bool { return name == leader })
	session, err := pb.NewControlClient(o.connectAs(&node, followers[0])).Session(o.ctx)
	o.must(err)
	o.must(session.Send(&pb.Report{Hello: &pb.Hello{Cluster: cluster, Revocations: []*api.Revocation{{Name: "former"}}}}))
	admin := api.NewAdminClient(o.connectAs(former, followers[1]))
	o.eventually(func() error {
		_, err := admin.ListRevocations(o.ctx, &api.ListRevocationsRequest{})
		return unless(api.ReasonOf(err) == api.Reason_REASON_PERMISSION_DENIED, "%s answers %v", followers[1], err)
	})
}

func TestRevocationsOutlastARestoreOntoNewDisks(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		app, former := o.issue("client", "app"), o.issue("operator", "former")
		single, repository, copied := filepath.Join(o.work, "single"), filepath.Join(o.work, "repository"), filepath.Join(o.work, "copy")
		for _, name := range []string{"app", "former"} {
			o.run("cert", "revoke", name)
			o.run("backup", "--repo", repository)
		}
		o.run("cert", "issue", "--role", "client", "--name", "app", "--to", app.dir).says(`"app" is revoked`)
		o.run("backup", "--to", single)
		o.run("backups", "prune", repository, "--keep-last", "1")
		o.run("backups", "copy", repository, copied)

		for _, url := range []string{single, copied} {
			o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
			o.forgetCluster()
			o.up(3)
			former.fail("restore", url).says("were revoked")
			o.restore(url)
			app.fail("get", "orders", "k").says("revoked")
		}
		o.kill()

		other := *o
		other.dir = filepath.Join(o.work, "other")
		o.Cleanup(other.stopCluster)
		other.up(3)
		other.restore(single)
		if listed := decode[struct{}](other.run("cert", "revocations", "--json")); len(listed) != 0 {
			o.Errorf("a cluster with another authority has %d revocations", len(listed))
		}
	})
}

func TestANodeThatCannotKnowWhoIsRevokedServesNoKeys(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		former := o.issue("client", "former")
		o.run("cert", "revoke", "former")
		kv := api.NewKVClient(o.connectAs(former, "node-1"))
		o.kill(allCoordinators...)
		o.loseDisks("node-1")
		o.launch("node-1")
		awaitAnswer := func(words string) {
			o.eventually(func() error {
				_, err := kv.Get(o.ctx, &api.GetRequest{Table: "orders", Key: []byte("k")})
				if err == nil {
					o.Fatal("the revoked client has read a value")
				}
				return unless(strings.Contains(err.Error(), words), "node-1 answers %v", err)
			})
		}
		const uninformed = "has not heard from the catalog"
		awaitAnswer(uninformed)
		o.launch(allCoordinators...)
		awaitAnswer("revoked")

		// Blank coordinators answer it and give it a session, but know no more than it does.
		o.kill()
		blank := append([]string{"node-1"}, allCoordinators...)
		o.loseDisks(blank...)
		o.launch(blank...)
		o.run("nodes", "--wait", "1")
		awaitAnswer(uninformed)
	})
}

func TestRevocationsGoWithACopyThatPartlyFails(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	former, repository, copied := o.issue("operator", "former"), filepath.Join(o.work, "repository"), filepath.Join(o.work, "copy")
	o.run("backup", "--repo", repository)
	old, err := filepath.Glob(filepath.Join(repository, "data/*/*/*/*/*.bundle"))
	o.must(err)
	o.run("cert", "revoke", "former")
	o.run("backup", "--repo", repository, "--full")
	o.edit(old[0], flipABit)
	o.fail("backups", "copy", repository, copied)

	list := filepath.Join(repository, "revocations", "000001.json.gz")
	o.must(errors.Join(os.Remove(list), os.Symlink(list, list))) // every read of it fails
	o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
	o.forgetCluster()
	o.up(3)
	former.fail("restore", copied, "--dry-run").says("were revoked")
	o.fail("restore", repository, "--mirror", copied).says("cannot read the revocations", allowMissing)
	o.run("restore", repository, "--mirror", copied, allowMissing).says("cannot read the revocations", "the restore revokes")
	former.fail("get", "orders", "k").says("revoked")
}

const allowMissing = "--allow-missing-revocations"

func TestUnreadRevocationsRefuseARestore(t *testing.T) {
	o := newOperator(t)
	from := o.behindProxy(o.generate("b", medium), func(r *http.Response) error {
		if strings.Contains(r.Request.URL.Path, "/revocations/") {
			r.StatusCode = http.StatusInternalServerError
			r.Header.Del("Content-Length")
			defer r.Body.Close()
			r.Body = http.NoBody
		}
		return nil
	})
	o.up(3)
	o.fail("restore", from, "--detach").says("cannot read the revocations", "run the command again", allowMissing)
	o.run("restore", from, "--detach", allowMissing).says("cannot read the revocations")
}

func TestALaggingMirrorDoesNotStandInForTheRevocations(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	former, main, mirror := o.issue("client", "former"), filepath.Join(o.work, "main"), filepath.Join(o.work, "mirror")
	o.run("backup", "--repo", main)
	o.run("backups", "copy", main, mirror)
	point := decode[struct {
		ID string `json:"id"`
	}](o.run("backups", "list", mirror, "--json"))[0].ID
	o.run("cert", "revoke", "former")
	o.run("backup", "--repo", main, "--full")
	o.run("backups", "prune", main, "--keep-last", "1")
	o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
	o.forgetCluster()
	o.up(3)

	restore := []string{"restore", main, "--mirror", mirror, "--point", point}
	o.must(errors.Join(os.Rename(main, main+".away"), os.Mkdir(main, 0o700))) // as if its share were not mounted
	o.fail(restore...).says("cannot read the revocations", allowMissing)
	o.run(append(restore, "--dry-run", allowMissing)...)
	o.must(errors.Join(os.Remove(main), os.Rename(main+".away", main)))
	o.run(restore...).says("the restore revokes") // from the repository that no longer has the point
	former.fail("get", "orders", "k").says("revoked")
}

func TestARestoreNoticesALostListOfRevocations(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.createWithValue(contents{}, "orders")
		single, repository := filepath.Join(o.work, "single"), filepath.Join(o.work, "repository")
		for _, name := range []string{"first", "second"} {
			o.issue("client", name)
			o.run("cert", "revoke", name)
			o.run("backup", "--repo", repository)
		}
		o.run("backup", "--to", single)
		for url, newest := range map[string]string{single: "000001.json.gz", repository: "000002.json.gz"} {
			o.must(os.Remove(filepath.Join(url, "revocations", newest)))
			o.fail("restore", url, "--prefix", filepath.Base(url)).says("its newest list is lost", "of 2 revoked names")
			o.run("restore", url, "--prefix", filepath.Base(url), allowMissing).says("its newest list is lost")
		}
	})
}

func TestAFurtherCopyOfARestoresBackupBringsItsRevocations(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		first, second := filepath.Join(h.work, "first"), filepath.Join(h.work, "second")
		h.run("backup", "--repo", h.repo.url)
		h.run("backups", "copy", h.repo.url, first)
		point := decode[struct {
			ID string `json:"id"`
		}](h.run("backups", "list", first, "--json"))[0].ID
		for _, name := range []string{"earlier", "later"} {
			h.run("backups", "copy", h.repo.url, second)
			h.issue("client", name)
			h.run("cert", "revoke", name)
			h.run("backup", "--repo", h.repo.url)
		}
		h.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
		h.forgetCluster()
		h.up(3)
		h.run("restore", first, "--point", point, "--id", "j", "--rate-limit", "1kB/s", "--detach")
		h.run("restore", second, "--point", point, "--id", "j", "--detach").says("the restore revokes", "earlier")
		h.run("job", "resume", "j", "--from", h.repo.url)
		h.run("cert", "revocations").shows("later")
	})
}
