package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/longshore-db/longshore/api"
	_ "github.com/longshore-db/longshore/internal/pb" // Registers the internal services.
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// everything serves every method of the protocol with a handler that succeeds, and returns their names.
func everything(t *testing.T, folder *trust.Folder) (addr string, methods []string) {
	_, addr = serve(t, folder, func(s *rpc.Server) {
		s.Handle("/files/", access.Internal, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
			for i := range file.Services().Len() {
				if service := file.Services().Get(i); strings.HasPrefix(string(service.FullName()), "longshore.") {
					methods = append(methods, registerEmpty(s, service)...)
				}
			}
			return true
		})
	})
	if len(methods) < 20 {
		t.Fatalf("found only %v", methods)
	}
	return addr, methods
}

func registerEmpty(s *rpc.Server, service protoreflect.ServiceDescriptor) (methods []string) {
	desc := &grpc.ServiceDesc{ServiceName: string(service.FullName())}
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		name := string(method.Name())
		full := "/" + desc.ServiceName + "/" + name
		methods = append(methods, full)
		if method.IsStreamingClient() || method.IsStreamingServer() {
			desc.Streams = append(desc.Streams, grpc.StreamDesc{StreamName: name, ServerStreams: true, ClientStreams: true,
				Handler: func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(&emptypb.Empty{}) }})
			continue
		}
		desc.Methods = append(desc.Methods, grpc.MethodDesc{MethodName: name,
			Handler: func(_ any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
				return intercept(ctx, &api.GetRequest{}, &grpc.UnaryServerInfo{FullMethod: full},
					func(context.Context, any) (any, error) { return &emptypb.Empty{}, nil })
			}})
	}
	s.RegisterService(desc, nil)
	return methods
}

func call(t *testing.T, conn grpc.ClientConnInterface, method string) codes.Code {
	return status.Code(conn.Invoke(testContext(t), method, &emptypb.Empty{}, &emptypb.Empty{}))
}

// get returns a zero status if no answer came.
func get(t *testing.T, client *http.Client, url string) (code int, body string) {
	request, err := http.NewRequestWithContext(testContext(t), http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func TestEachRoleReachesOnlyItsOwnCalls(t *testing.T) {
	folders := trusttest.Folders(t)
	addr, methods := everything(t, folders.Node)
	for folder, own := range map[*trust.Folder][]string{
		folders.Client:   nil,
		folders.Operator: {"/longshore.v1.Admin/", "/metrics", "/debug/"},
		folders.Node:     {"/longshore.internal.", "/files/"},
	} {
		allowed := func(path string) bool {
			return slices.ContainsFunc(append(own, "/longshore.v1.KV/", "/longshore.v1.Directory/", "/longshore.transport.Paths/", "/healthz"),
				func(prefix string) bool { return strings.HasPrefix(path, prefix) })
		}
		pool := newPool(t, folder, nil)
		for _, method := range methods {
			want := map[bool]codes.Code{true: codes.OK, false: codes.PermissionDenied}[allowed(method)]
			if got := call(t, pool.Conn(addr), method); got != want {
				t.Errorf("%s calling %s: %v, want %v", folder.Role, method, got, want)
			}
		}
		for _, path := range []string{"/healthz", "/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/symbol", "/files/1"} {
			want := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[allowed(path)]
			if got, body := get(t, pool.HTTP(), "https://"+addr+path); got != want {
				t.Errorf("%s getting %s: %d %.80q, want %d", folder.Role, path, got, body, want)
			}
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	folders := trusttest.Folders(t)
	addr, _ := everything(t, folders.Node)
	presenting := func(certificate tls.Certificate) *tls.Config {
		config := folders.Client.ClientTLS()
		// Left to choose, a client withholds a certificate of an authority that was not asked for.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		return config
	}
	for name, c := range map[string]struct {
		config *tls.Config
		admit  bool
	}{
		"own certificate":     {presenting(folders.Client.ClientTLS().Certificates[0]), true},
		"no certificate":      {presenting(tls.Certificate{}), false},
		"foreign certificate": {presenting(trusttest.Folders(t).Operator.ClientTLS().Certificates[0]), false},
		"no TLS":              {nil, false},
	} {
		security, scheme := insecure.NewCredentials(), "http://"
		if c.config != nil {
			security, scheme = credentials.NewTLS(c.config), "https://"
		}
		conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(security), grpc.WithNoProxy())
		if err != nil {
			t.Fatal(err)
		}
		if got := call(t, conn, api.KV_Get_FullMethodName); (got == codes.OK) != c.admit {
			t.Errorf("%s: gRPC gave %v", name, got)
		}
		conn.Close()
		// This client offers h2 as well, as curl and Prometheus do.
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.config, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
		if got, body := get(t, client, scheme+addr+"/healthz"); (got == http.StatusOK) != c.admit || (got == 0) == c.admit {
			t.Errorf("%s: HTTP gave %d %q", name, got, body)
		}
	}
}

func TestOnlyANodeOfTheClusterPassesForAServer(t *testing.T) {
	folders := trusttest.Folders(t)
	pool := newPool(t, folders.Node, nil)
	for name, folder := range map[string]*trust.Folder{
		"client": folders.Client, "operator": folders.Operator, "foreign node": trusttest.Folders(t).Node,
	} {
		addr, _ := everything(t, folder)
		err := pool.Conn(addr).Invoke(testContext(t), api.KV_Get_FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
		_, body := get(t, pool.HTTP(), "https://"+addr+"/healthz")
		for _, got := range []string{status.Convert(err).Message(), body} {
			if !strings.Contains(got, "failed to verify certificate") {
				t.Errorf("a %s as the server: %q", name, got)
			}
		}
	}
}

func TestAFolderOfAnotherAuthorityIsToldToGetNewCredentials(t *testing.T) {
	present := trusttest.Folders(t)
	addr, _ := everything(t, present.Node)
	// The former folder trusts both authorities, as it does after the first round of a change.
	former := trusttest.Folders(t).OperatorDir
	ours, err1 := os.ReadFile(filepath.Join(former, trust.AuthorityFile))
	theirs, err2 := os.ReadFile(filepath.Join(present.NodeDir, trust.AuthorityFile))
	err3 := os.WriteFile(filepath.Join(former, trust.AuthorityFile), append(ours, theirs...), 0o600)
	trustsBoth, err4 := trust.Load(former)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		t.Fatal(err)
	}
	for name, folder := range map[string]*trust.Folder{"former": trustsBoth, "foreign": trusttest.Folders(t).Operator} {
		ctx := rpc.ObserveWaits(testContext(t), func(cause error, _ time.Duration) error {
			if strings.Contains(cause.Error(), "tls:") {
				return cause
			}
			return nil
		})
		err := rpc.NewLeader(newPool(t, folder, nil), []string{addr}).Invoke(ctx, api.KV_Get_FullMethodName, &emptypb.Empty{}, &emptypb.Empty{})
		if got := status.Convert(err).Message(); !strings.Contains(got, "longshore cert issue") || strings.Contains(got, "running and reachable") {
			t.Errorf("a folder of a %s authority got %q", name, got)
		}
	}
}

type echo struct{ api.UnimplementedKVServer }

func (echo) Get(_ context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	return &api.GetResponse{Value: request.Key}, nil
}

func (echo) GetMany(_ context.Context, request *api.GetManyRequest) (*api.GetManyResponse, error) {
	return &api.GetManyResponse{Results: []*api.Lookup{{Value: bytes.Join(request.Keys, nil)}, {Value: make([]byte, 1<<20)}}}, nil
}

func TestMessageLimitReflectionAndMetrics(t *testing.T) {
	folders := trusttest.Folders(t)
	_, addr := serve(t, folders.Node, func(s *rpc.Server) { api.RegisterKVServer(s, echo{}) })
	conn := newPool(t, folders.Client, nil).Conn(addr)

	large := bytes.Repeat([]byte("x"), api.MaxBytes)
	largest := &api.GetManyRequest{Keys: slices.Collect(slices.Chunk(large, 64<<10))}
	if reply, err := api.NewKVClient(conn).GetMany(testContext(t), largest); err != nil || !bytes.Equal(reply.Results[0].Value, large) {
		t.Errorf("the largest request did not come back, with a mebibyte more: %v", err)
	}
	_, err := api.NewKVClient(conn).Get(testContext(t), &api.GetRequest{Key: make([]byte, rpc.MaxMessage)})
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a message past the limit: %v", err)
	}

	stream, err := grpc_reflection_v1.NewServerReflectionClient(conn).ServerReflectionInfo(testContext(t))
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}})
	if reply, err := stream.Recv(); !strings.Contains(reply.String(), "longshore.v1.KV") {
		t.Errorf("reflection gave %v, %v", reply, err)
	}

	_, metrics := get(t, newPool(t, folders.Operator, nil).HTTP(), "https://"+addr+"/metrics")
	if want := `longshore_rpc_calls_total{code="OK",method="/longshore.v1.KV/GetMany"} 1`; !strings.Contains(metrics, want) {
		t.Errorf("the metrics lack %s", want)
	}
}

func TestActionsAreLoggedAtAnyLevel(t *testing.T) {
	folders := trusttest.Folders(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	quiet := slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	_, address := serveLogging(t, folders.Node, quiet, func(s *rpc.Server) { api.RegisterAdminServer(s, api.UnimplementedAdminServer{}) })
	_, refused := api.NewAdminClient(newPool(t, folders.Operator, nil).Conn(address)).Revoke(t.Context(), &api.RevokeRequest{Name: "billing"})
	text, err := os.ReadFile(log.Name())
	if !bytes.Contains(text, []byte("billing")) || !bytes.Contains(text, []byte("operator action answered")) {
		t.Errorf("after a call that ended with %v, the log is %q, %v", refused, text, err)
	}
}
