package compare

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// These are the fields that are needed of etcd's version 3 API. Its client library would become part of the product.
const (
	requestKey, putValue          = 1, 2
	rangePairs, pairValue         = 2, 5
	txnSuccess, operationPut      = 2, 2
	statusHeader, statusLeader    = 1, 4
	headerMember                  = 2
	putsPerTxn, loadingTxnsAtOnce = 128, 16 // the first is etcd's limit
)

type etcd struct {
	members []int
	leader  *grpc.ClientConn // as Longshore's client goes straight to a leader
}

// withEtcd runs three members, with a Longshore node's certificates, for as long as use takes.
func withEtcd(ctx context.Context, program, dir, certificates string, use func(*etcd) error) error {
	const members = 3
	folder, err := trust.Load(certificates)
	if err != nil {
		return err
	}
	config := folder.ClientTLS()
	config.MinVersion = tls.VersionTLS12
	addresses, err := freeAddresses(2 * members)
	if err != nil {
		return err
	}
	var peers []string
	for i, address := range addresses[members:] {
		peers = append(peers, fmt.Sprintf("etcd-%d=https://%s", i, address))
	}
	s := &etcd{}
	var conns []*grpc.ClientConn
	for i, address := range addresses[:members] {
		name, peer, _ := strings.Cut(peers[i], "=")
		command := exec.CommandContext(ctx, program, "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", "https://"+address, "--advertise-client-urls", "https://"+address,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", strings.Join(peers, ","),
			"--quota-backend-bytes", "8589934592", "--logger", "zap", "--log-level", "error")
		for _, side := range []string{"--", "--peer-"} {
			command.Args = append(command.Args, side+"client-cert-auth", side+"trusted-ca-file", filepath.Join(certificates, trust.AuthorityFile),
				side+"cert-file", filepath.Join(certificates, trust.CertificateFile), side+"key-file", filepath.Join(certificates, trust.KeyFile))
		}
		command.Stderr = os.Stderr
		if err := command.Start(); err != nil {
			return err
		}
		defer func() { _, _ = command.Process.Kill(), command.Wait() }()
		conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close() }()
		s.members, conns = append(s.members, command.Process.Pid), append(conns, conn)
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for parallel.Sleep(starting, 100*time.Millisecond) {
		for _, s.leader = range conns {
			status, err := s.call(starting, "Maintenance/Status", nil)
			if err == nil && slices.Equal(field(status, statusLeader), field(field(status, statusHeader), headerMember)) {
				return use(s)
			}
		}
	}
	return errors.New("etcd elected no leader")
}

func freeAddresses(n int) (addresses []string, _ error) {
	for range n {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer func() { _ = listener.Close() }()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (*etcd) name() string  { return "etcd" }
func (s *etcd) pids() []int { return s.members }

func (s *etcd) get(ctx context.Context, key []byte) ([]byte, error) {
	reply, err := s.call(ctx, "KV/Range", appendField(nil, requestKey, key))
	return field(field(reply, rangePairs), pairValue), err
}

func (s *etcd) put(ctx context.Context, key, value []byte) error {
	_, err := s.call(ctx, "KV/Put", putRequest(key, value))
	return err
}

func (s *etcd) load(ctx context.Context, data dataset) error {
	return each(ctx, (data.pairs+putsPerTxn-1)/putsPerTxn, loadingTxnsAtOnce, func(ctx context.Context, n int) error {
		var txn []byte
		for i := n * putsPerTxn; i < min((n+1)*putsPerTxn, data.pairs); i++ {
			txn = appendField(txn, txnSuccess, appendField(nil, operationPut, putRequest(data.key(i), data.value(i))))
		}
		_, err := s.call(ctx, "KV/Txn", txn)
		return err
	})
}

// call sends and returns encoded messages, as the unknown fields of empty ones.
func (s *etcd) call(ctx context.Context, method string, message []byte) ([]byte, error) {
	var request, reply emptypb.Empty
	request.ProtoReflect().SetUnknown(message)
	err := s.leader.Invoke(ctx, "/etcdserverpb."+method, &request, &reply)
	return reply.ProtoReflect().GetUnknown(), err
}

func putRequest(key, value []byte) []byte {
	return appendField(appendField(nil, requestKey, key), putValue, value)
}

func appendField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// field returns the bytes of a message's first field with that number, or nil.
func field(message []byte, wanted protowire.Number) []byte {
	for {
		number, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if number == wanted {
			_, _, tag := protowire.ConsumeTag(message)
			value := message[tag:length]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			return value
		}
		message = message[length:]
	}
}
