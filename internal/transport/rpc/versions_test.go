package rpc_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
	"github.com/longshore-db/longshore/internal/version"
)

type dataFolder struct{ format atomic.Uint32 }

func markedFolder(format uint32) *dataFolder {
	f := new(dataFolder)
	f.format.Store(format)
	return f
}

func (f *dataFolder) Format() uint32 { return f.format.Load() }

func (f *dataFolder) MarkFormat(format uint32) error {
	f.format.Store(format)
	return nil
}

// answerTo returns the body of the answer to a GET, or the error's text.
func answerTo(pool *rpc.Pool, addr, path string) string {
	response, err := pool.HTTP().Get("https://" + addr + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestProcessesWithNoCommonVersionRefuseEachOther(t *testing.T) {
	folder := trusttest.Folders(t).Node
	_, addr := serve(t, folder, func(s *rpc.Server) {
		s.CheckVersions(version.NewGate(markedFolder(version.Newest+1)), newPool(t, folder, nil))
		s.Handle("GET /internal", access.Internal, http.NotFoundHandler())
	})
	process, client := newPool(t, folder, nil), newPool(t, folder, nil)
	serve(t, folder, func(s *rpc.Server) { s.CheckVersions(version.NewGate(markedFolder(version.Oldest)), process) })
	if got := answerTo(process, addr, "/healthz"); !strings.Contains(got, "incompatible releases") {
		t.Errorf("an older process connected: %s", got)
	}
	if got := answerTo(client, addr, "/internal"); !strings.Contains(got, "incompatible releases") {
		t.Errorf("an older caller made an internal call: %s", got)
	}
	if got := answerTo(client, addr, "/healthz"); got != "ok\n" {
		t.Errorf("an older client was refused a public call: %s", got)
	}
}

func TestAPublicRequestWithAnUnknownOptionIsRefused(t *testing.T) {
	folder := trusttest.Folders(t).Node
	_, addr := serve(t, folder, func(s *rpc.Server) { api.RegisterKVServer(s, api.UnimplementedKVServer{}) })
	kv, request := api.NewKVClient(newPool(t, folder, nil).Conn(addr)), &api.PutRequest{Key: []byte("k")}
	if _, err := kv.Put(testContext(t), request); status.Code(err) != codes.Unimplemented {
		t.Errorf("a plain request did not reach the handler: %v", err)
	}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 5000, protowire.VarintType), 1))
	if _, err := kv.Put(testContext(t), request); api.ReasonOf(err) != api.Reason_REASON_INVALID || !strings.Contains(err.Error(), "field 5000 of PutRequest") {
		t.Errorf("a request with an unknown field gave %v", err)
	}
}
