package load

import "github.com/spf13/pflag"

// maxPaddingBytes is far above what logs accept, so that a run can test their limits.
const maxPaddingBytes = 8 << 20

// SizeOptions adds large leaves and distinct intermediates to a workload.
type SizeOptions struct {
	// LargeLeafShare is the fraction of new leaves with an extension of LeafPaddingBytes random bytes.
	LargeLeafShare   float64
	LeafPaddingBytes int
	// NewIssuerShare is the fraction of new leaves that have an intermediate of
	// their own, which has an extension of IssuerPaddingBytes random bytes.
	NewIssuerShare     float64
	IssuerPaddingBytes int
}

// AddSizeFlags defines a flag for each field.
func (sizes *SizeOptions) AddSizeFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&sizes.LargeLeafShare, "large-leaf-share", sizes.LargeLeafShare, "fraction of new leaves that --leaf-padding enlarges")
	flags.IntVar(&sizes.LeafPaddingBytes, "leaf-padding", sizes.LeafPaddingBytes, "random `bytes` added to each large leaf")
	flags.Float64Var(&sizes.NewIssuerShare, "new-issuer-share", sizes.NewIssuerShare, "fraction of new leaves that have an intermediate of their own")
	flags.IntVar(&sizes.IssuerPaddingBytes, "issuer-padding", sizes.IssuerPaddingBytes, "random `bytes` added to each new intermediate")
}

// scaleLeafCount returns how many leaves take about the memory of ordinaryCount unpadded ones.
func (sizes *SizeOptions) scaleLeafCount(ordinaryCount int) int {
	const ordinaryLeafBytes = 1500
	meanPadding := sizes.LargeLeafShare*float64(sizes.LeafPaddingBytes) + sizes.NewIssuerShare*float64(sizes.IssuerPaddingBytes)
	return max(1, ordinaryCount*ordinaryLeafBytes/(ordinaryLeafBytes+int(meanPadding)))
}
