package node

import (
	"strconv"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestABorrowerAsksFewPeersUntilOneLendsAndThenAll(t *testing.T) {
	const count = 100
	for lender := range count {
		var peers []*pb.Peer
		for i := range count {
			peers = append(peers, &pb.Peer{Name: strconv.Itoa(i)})
		}
		for round := 0; ; round++ {
			calls := 0
			loans := seekLoans(peers, func(some []*pb.Peer) (answers []*pb.Loan) {
				for _, p := range some {
					loan := new(pb.Loan)
					if calls++; p.Name == strconv.Itoa(lender) {
						loan = &pb.Loan{Revision: 1, Borrower: new(pb.Peer), Shards: []*pb.LentShard{{}}}
					}
					answers = append(answers, loan)
				}
				return answers
			})
			if loans != nil {
				// Any peer may know that the borrower has been removed.
				if len(loans) != count || loans[count-1].Revision != 1 {
					t.Fatalf("the round that found peer %d has %d answers, and the last is %v", lender, len(loans), loans[len(loans)-1])
				}
				break
			}
			if calls > 8 || round >= count/8 {
				t.Fatalf("round %d made %d calls, and did not find peer %d", round, calls, lender)
			}
		}
	}
}
