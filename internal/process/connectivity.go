package process

import (
	"strings"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// Connectivity returns what a process tells the leading coordinator about its connections.
func Connectivity(pool *rpc.Pool) *pb.Connectivity {
	report := &pb.Connectivity{CertificateExpiresUnix: pool.CertificateExpires().Unix()}
	for _, fault := range pool.Faults() {
		report.Broken = append(report.Broken, &pb.BrokenPath{Address: fault.Address, Cause: strings.ToValidUTF8(fault.Cause, "?"), Via: fault.Via})
	}
	return report
}
