package peer

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC clears a pooled buffer's whole capacity, and by default has no size between
// 32 KiB and 1 MiB. The codec's pool can be replaced only during initialization.
func init() {
	pool, _ := mem.NewBinaryTieredBufferPool(8, 10, 12, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23) // The exponents are valid.
	experimental.SetDefaultBufferPool(pool)
}
