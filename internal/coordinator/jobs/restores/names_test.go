package restores

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/jobstest"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestAReplacementNeedsAnIDThatTheFourthReleaseCannotHaveForgotten(t *testing.T) {
	var checkpoint bytes.Buffer
	for _, record := range []*pb.Record{
		{Kind: &pb.Record_Header{Header: &pb.Header{Cluster: 1, Version: 4, Revision: 9, LastJob: 2000}}},
		{Kind: &pb.Record_Table{Table: &pb.TableRecord{Id: 1, Name: "orders", State: pb.TableRecord_READY, Job: 2000}}},
		{Kind: &pb.Record_Job{Job: &pb.JobRecord{Id: "later", Number: 2000, State: pb.JobRecord_SUCCEEDED, Request: &api.RestoreRequest{}}}},
		{Kind: &pb.Record_End{End: true}},
	} {
		_, _ = protodelim.MarshalTo(&checkpoint, record) // or reading it fails
	}
	old, err := catalog.Read(&checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	l := jobstest.NewLeader(t)
	l.View = health.New(old, time.Now())
	l.Apply(&pb.Command{Kind: &pb.Command_Migrate{Migrate: true}})
	for request, refused := range map[*api.RestoreRequest]bool{{}: true, {Id: "any"}: true, {Id: "any", KeepOld: "old/"}: true, {Id: "any" + old.NewIDSuffix()}: false} {
		if err := NewRunner(l.Host(), nil).checkNotRepeated(&pb.JobRecord{Id: request.Id, Request: request}, []string{"orders"}); (err != nil) != refused {
			t.Errorf("%v gives %v", request, err)
		}
	}
}

func TestARequestThatOnlyVerifiesIsRefusedWithOptionsThatItWouldDrop(t *testing.T) {
	for r, refused := range map[*api.RestoreRequest]bool{
		{}: false, {Prefix: "p"}: true, {GroupBy: "/"}: true, {ReadyCopies: 2}: true, {Source: api.Source_SOURCE_PEERS}: true, {AllowMissingRevocations: true}: true,
	} {
		r.Url, r.VerifyOnly = "file:///backup", true
		if err := Check(r); (err != nil) != refused {
			t.Errorf("%v gives %v", r, err)
		}
	}
}
