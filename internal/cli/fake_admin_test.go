package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// fakeAdmin is a coordinator that gives scripted answers, to test what commands make of them.
type fakeAdmin struct {
	api.UnimplementedAdminServer
	folders trusttest.Set

	mu       sync.Mutex
	script   []any // a message or an error for each call; a func() is run on the way
	requests []proto.Message
}

func newFakeAdmin(t *testing.T, script ...any) *fakeAdmin {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fakeAdmin{folders: trusttest.Folders(t, listener.Addr().String()), script: script}
	if err := f.folders.Operator.RecordFounded(); err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(f.folders.Node, slog.New(slog.DiscardHandler))
	api.RegisterAdminServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return f
}

func scripted[Reply any](f *fakeAdmin, request proto.Message) (*Reply, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.requests = append(f.requests, request)
	for len(f.script) > 0 {
		step := f.script[0]
		f.script = f.script[1:]
		switch step := step.(type) {
		case func():
			step()
		case error:
			return nil, step
		default:
			return step.(*Reply), nil
		}
	}
	return nil, api.Errorf(api.Reason_REASON_INVALID, "the script has ended")
}

func (f *fakeAdmin) ListJobs(_ context.Context, r *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	if r.From == 0 {
		return &api.ListJobsResponse{Jobs: []*api.Job{{Id: "on-the-first-page", State: "failed"}}, Next: 2}, nil
	}
	return &api.ListJobsResponse{Jobs: []*api.Job{{Id: "a\x1b[2Jb", State: "running"}}}, nil
}

func (f *fakeAdmin) Restore(_ context.Context, r *api.RestoreRequest) (*api.RestoreResponse, error) {
	return scripted[api.RestoreResponse](f, r)
}

func (f *fakeAdmin) GetJob(_ context.Context, r *api.GetJobRequest) (*api.Job, error) {
	return scripted[api.Job](f, r)
}

func (f *fakeAdmin) ControlJob(_ context.Context, r *api.ControlJobRequest) (*api.Job, error) {
	return scripted[api.Job](f, r)
}

func (f *fakeAdmin) ListNodes(_ context.Context, r *api.ListNodesRequest) (*api.ListNodesResponse, error) {
	return scripted[api.ListNodesResponse](f, r)
}

func (f *fakeAdmin) ChangeNode(_ context.Context, r *api.ChangeNodeRequest) (*api.ChangeNodeResponse, error) {
	return scripted[api.ChangeNodeResponse](f, r)
}

func (f *fakeAdmin) Recover(_ context.Context, r *api.RecoverRequest) (*api.RecoverResponse, error) {
	return scripted[api.RecoverResponse](f, r)
}

// Verify sends scripted pages up to an empty one.
func (f *fakeAdmin) Verify(r *api.VerifyRequest, stream api.Admin_VerifyServer) error {
	for {
		page, err := scripted[api.VerifyResponse](f, r)
		if len(page.GetTables()) == 0 {
			return err
		}
		if err := stream.Send(page); err != nil {
			return err
		}
	}
}

// transcript is what one command line did.
type transcript struct {
	t              *testing.T
	status         int
	stdout, stderr string
}

func transcribe(ctx context.Context, t *testing.T, args ...string) transcript {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var stdout, stderr bytes.Buffer
	status := Run(ctx, args, strings.NewReader(""), &stdout, &stderr)
	return transcript{t, status, stdout.String(), stderr.String()}
}

func (f *fakeAdmin) run(t *testing.T, args ...string) transcript {
	return transcribe(t.Context(), t, append(args, "--cluster", f.folders.OperatorDir)...)
}

// want checks the exit status, and that stdout and stderr together have each of the texts.
func (r transcript) want(status int, texts ...string) transcript {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("exit status %d, want %d:\n%s%s", r.status, status, r.stdout, r.stderr)
	}
	for _, text := range texts {
		if !strings.Contains(r.stdout+r.stderr, text) {
			r.t.Errorf("the output lacks %q:\n%s%s", text, r.stdout, r.stderr)
		}
	}
	return r
}

func (r transcript) objects() (objects []map[string]any) {
	r.t.Helper()
	for line := range strings.Lines(r.stdout) {
		var o map[string]any
		if err := json.Unmarshal([]byte(line), &o); err != nil {
			r.t.Fatalf("%q: %v", line, err)
		}
		objects = append(objects, o)
	}
	return objects
}

// wantFields checks that stdout is one JSON object with at least these fields.
func (r transcript) wantFields(fields map[string]any) {
	r.t.Helper()
	objects := r.objects()
	if len(objects) != 1 {
		r.t.Fatalf("want one object, got %q", r.stdout)
	}
	for name, want := range fields {
		if got := objects[0][name]; got != want {
			r.t.Errorf("%s is %#v, want %#v", name, got, want)
		}
	}
}
