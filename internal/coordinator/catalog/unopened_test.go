package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestACancelKeepsTheNamesThatItLeftOut(t *testing.T) {
	for clusterVersion, want := range map[uint32][]string{6: nil, 7: {"acme/b"}} {
		c := New()
		c.header.Version, c.header.LastTable = clusterVersion, 3
		// The job has written two of its three tables, and has opened one.
		job := &pb.JobRecord{Number: 1, Id: "j", Request: &api.RestoreRequest{Prefix: "acme/"}, FirstTable: 1, Tables: 3, TablesWritten: 2, TablesDone: 1}
		c.putJob(job)
		c.addTable(&pb.TableRecord{Id: 1, Name: "acme/a", Job: 1, State: pb.TableRecord_READY})
		c.addTable(&pb.TableRecord{Id: 2, Name: "acme/b", Job: 1})
		c.cancel(job, false)

		var checkpoint bytes.Buffer
		if err := c.Capture()(&checkpoint); err != nil {
			t.Fatal(err)
		}
		c, err := Read(&checkpoint)
		if err != nil {
			t.Fatal(err)
		}
		if names, prefixes := slices.Collect(c.UnopenedNames()), c.UnopenedPrefixes(); !slices.Equal(names, want) || len(prefixes) != len(want) {
			t.Errorf("version %d keeps the names %q and the prefixes %q", clusterVersion, names, prefixes)
		}
		c.putJob(&pb.JobRecord{Number: 2, Id: "again", Request: &api.RestoreRequest{Prefix: "acme/"}, FirstTable: 4, Tables: 1, TablesWritten: 1})
		c.addTable(&pb.TableRecord{Id: 4, Name: "acme/b", Job: 2, State: pb.TableRecord_READY})
		if names, prefixes := slices.Collect(c.UnopenedNames()), c.UnopenedPrefixes(); len(names)+len(prefixes) > 0 {
			t.Errorf("after another restore, version %d keeps the names %q and the prefixes %q", clusterVersion, names, prefixes)
		}
	}
}
