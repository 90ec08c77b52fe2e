package coordinator

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestTheStatusOfManyJobsWithLongListsFitsOneMessage(t *testing.T) {
	const jobs = 30
	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprintf("%04000d", i))
	}
	l := newTestLeader(t)
	for i := range jobs {
		request := &api.RestoreRequest{Id: fmt.Sprint(i), Tables: names, Exclude: names, First: names}
		open := &pb.OpenJob{Job: &pb.JobRecord{Id: request.Id, Request: request}, NamesRevision: l.view.NamesRevision()}
		l.apply(&pb.Command{Kind: &pb.Command_OpenJob{OpenJob: open}})
	}
	running, _, _ := l.notableJobs()
	if size := proto.Size(&api.StatusResponse{Jobs: running}); len(running) != jobs || size > 2*messageBytes {
		t.Fatalf("%d jobs take %d bytes", len(running), size)
	}
	for _, job := range running {
		if s := job.Selection; len(s.Tables)+len(s.Exclude)+int(s.OmittedPatterns) != 2*len(names) {
			t.Errorf("job %s omits %d patterns, and shows %d", job.Id, s.OmittedPatterns, len(s.Tables)+len(s.Exclude))
		}
	}
}
