package e2e

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
)

// TestDamagedFiles checks P6 for each kind of damage, in a table that shares a shard and in one that spans several.
func TestDamagedFiles(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		small := s.names()[slices.IndexFunc(s.names(), func(name string) bool { return len(s.files[name]) == 1 })]
		another, err := os.ReadFile(s.path(s.files[s.largest()][0]))
		o.must(err)
		want := contents{}
		for _, c := range []struct {
			id, table string
			damage    func([]byte) []byte
		}{
			{"missing", small, remove}, {"missing-last", s.largest(), remove},
			{"cut", s.largest(), cutInHalf}, {"emptied", small, leaveEmpty}, {"grown", small, addAByte},
			{"altered", small, flipABit}, {"altered-last", s.largest(), flipABit},
			{"swapped", small, func([]byte) []byte { return another }},
		} {
			file, prefix := s.files[c.table][len(s.files[c.table])-1], c.id+"/"
			// A selection keeps the test quick. It has the damaged table's neighbours.
			selection := []string{c.table}
			flags := []string{"--id", c.id, "--prefix", prefix, "--tables", c.table}
			for _, name := range s.names() {
				if name != c.table && len(s.files[name]) <= 2 {
					selection, flags = append(selection, name), append(flags, "--tables", name)
				}
			}
			repair := o.edit(s.path(file), c.damage)
			o.fail("inspect", s.url, "--check")
			j := decodeOne[job](o.startRestore(s.url, flags...).exits(1).says(file, "job resume"))
			if j.State != "failed" || !strings.Contains(j.Reason, file) || j.Tables != len(selection) || j.TablesDone != j.Tables-1 {
				o.Fatalf("%s is %s, and the job is %+v", file, c.id, j)
			}
			if failed := o.tablesIn("failed"); !slices.Equal(failed, []string{prefix + c.table}) {
				o.Fatalf("the failed tables are %v, want %s", failed, prefix+c.table)
			}
			o.fail("scan", prefix+c.table).says("being restored").prints("")
			o.checkExport(contents{}.add(prefix, s.only(selection[1:]...)), "--tables", prefix+"*", "--allow-partial")

			want.add(prefix, s.only(selection...))
			o.run("put", prefix+selection[1], "written", "before the resume")
			want[prefix+selection[1]]["written"] = "before the resume"
			if strings.HasPrefix(c.id, "missing") {
				o.run("job", "resume", c.id)
				o.fail("job", "wait", c.id).says(file)
			}
			repair()
			o.run("job", "resume", c.id)
			o.wait(c.id)
			o.checkShape()
		}
		o.checkData(want)
	})
}

// withoutListing returns a URL of s at which, as in S3 without s3:ListBucket, a missing object is denied.
func (o *operator) withoutListing(s sample) string {
	return o.behindProxy(s, func(r *http.Response) error {
		if r.StatusCode != http.StatusNotFound {
			return nil
		}
		defer r.Body.Close()
		r.StatusCode, r.Body = http.StatusForbidden, io.NopCloser(strings.NewReader("<Error><Code>AccessDenied</Code></Error>"))
		r.Header.Del("Content-Length")
		return nil
	})
}

// behindProxy returns a URL of s at which each of the store's answers passes through a function.
func (o *operator) behindProxy(s sample, pass func(*http.Response) error) string {
	proxy := o.proxy()
	proxy.ModifyResponse = pass
	return o.through(s, proxy)
}

// TestMissingFilesWithoutTheRightToList checks that where the store will not say that a file is missing, the
// job names it, finishes the other tables, and goes on when it is back.
func TestMissingFilesWithoutTheRightToList(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		from := o.withoutListing(s)
		o.up(3)
		small := s.names()[slices.IndexFunc(s.names(), func(name string) bool { return len(s.files[name]) == 1 })]
		var repairs []func()
		for _, file := range slices.Concat(s.files[small], s.files[s.largest()]) {
			repairs = append(repairs, o.edit(s.path(file), remove))
		}
		restore := o.startRestore(from, "--id", "j")
		j := o.awaitJob("j", func(j job) bool { return j.TablesDone == j.Tables-2 && pausedFor("2 of")(j) })
		waiting := o.tablesIn("restoring")
		if !slices.Contains(waiting, small) || !slices.Contains(waiting, s.largest()) || !pausedFor(".sst")(j) || !pausedFor("missing")(j) || !pausedFor("s3:ListBucket")(j) {
			o.Fatalf("the hidden tables are %v, and the job is %+v", waiting, j)
		}
		o.awaitStatus([]string{"job_paused", ".sst", "s3:ListBucket"})
		for _, repair := range repairs {
			repair()
		}
		o.succeeds(restore)
		restore.says("s3:ListBucket")
		o.checkData(s.contents)
	})
}
