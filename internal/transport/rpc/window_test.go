package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// offeredWindow returns how much of each request the server lets a caller send unasked: see RFC 9113, section 6.5.
func (s *limitedServer) offeredWindow(folder *trust.Folder) (uint32, error) {
	const initialWindowSize, settingSize = 4, 6
	config := folder.ClientTLS()
	config.NextProtos = []string{protocolGRPC}
	conn, err := (&tls.Dialer{Config: config}).DialContext(s.t.Context(), "tcp", s.addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(conn, header[:]); err != nil {
		return 0, err
	}
	settings := make([]byte, binary.BigEndian.Uint32(header[:])>>8)
	_, err = io.ReadFull(conn, settings)
	for setting := range slices.Chunk(settings, settingSize) {
		if binary.BigEndian.Uint16(setting) == initialWindowSize {
			return binary.BigEndian.Uint32(setting[2:]), err
		}
	}
	return 0, err
}

func TestOnlyMembersMaySendMuchOfARequestBeforeItIsAdmitted(t *testing.T) {
	s := newLimitedServer(t)
	for folder, want := range map[*trust.Folder]uint32{s.folders.Client: 64 << 10, s.folders.Operator: 64 << 10, s.folders.Node: 1 << 20} {
		if got, err := s.offeredWindow(folder); got != want {
			t.Errorf("the %s role may send %d bytes, want %d: %v", folder.Role, got, want, err)
		}
	}
}
