package rpc

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// voucherHeader carries a voucher: see [trust.Folder.Vouch]. A server of an earlier release ignores it.
const voucherHeader = "longshore-voucher-bin"

// WithVoucher makes calls show that the folder has the authority's key, if it does.
func WithVoucher(ctx context.Context, folder *trust.Folder) context.Context {
	if voucher := folder.Vouch(); voucher != nil {
		return metadata.AppendToOutgoingContext(ctx, voucherHeader, string(voucher))
	}
	return ctx
}

// Vouched reports whether the caller has shown that it has the key of an authority that the server's folder trusts.
func Vouched(ctx context.Context, folder *trust.Folder) bool {
	vouchers := metadata.ValueFromIncomingContext(ctx, voucherHeader)
	return len(vouchers) == 1 && folder.Vouches([]byte(vouchers[0]), Caller(ctx).Name)
}
