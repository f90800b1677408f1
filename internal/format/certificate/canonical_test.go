package certificate_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/certificate"
)

// generateTBS draws each field from its canonical form and its variants.
func generateTBS(random *rand.Rand) []byte {
	draw := func(canonical string, variants ...string) []byte {
		if random.IntN(8) > 0 {
			return []byte(canonical)
		}
		return []byte(variants[random.IntN(len(variants))])
	}
	drawTrailer := func() []byte { return draw("", "", "\x05\x00") }
	drawTime := func() []byte {
		return draw("\x17\x0d270301000000Z", "\x17\x0b2703010000Z", "\x17\x11270301000000+0100", "\x17\x0d500301000000Z",
			"\x18\x0f20270301000000Z", "\x18\x0f20500101000000Z", "\x18\x0f20491231235959Z", "\x18\x1320600301000000+0100")
	}
	algorithm := encodeSequence(draw("\x06\x03\x2b\x65\x70", "\x06\x04\x2b\x80\x65\x70", "\x06\x04\x2b\x81\x80\x70"),
		draw("", "\x05\x00", "\x05\x00\x05\x00", "\x00\x00", "\x30\x03\x01\x01\x00"))
	key := encodeSequence(algorithm, draw("\x03\x02\x00\x01", "\x03\x02\x01\x01", "\x03\x02\x00\x01\x05\x00"))
	extensions := [][]byte{encodeExtension("\x2b\x06\x01\x04\x01\xd6\x79\x02\x04\x03", "\x01\x01\xff", []byte("\x05\x00"))}
	for range random.IntN(4) {
		id := draw("\x55\x1d\x11", "\x55\x80\x1d\x11", "\x80\x55\x1d", "\x55\x81\x80\x00", "\x88\x37\x01")
		extensions = append(extensions, encodeSequence(encodeElement(0x06, id), draw("", "\x01\x01\x00", "\x01\x01\xff"), encodeElement(0x04), drawTrailer()))
	}
	return encodeSequence(
		draw("\xa0\x03\x02\x01\x02", "", "\xa0\x03\x02\x01\x00", "\xa0\x04\x02\x02\x00\x02", "\xa0\x05\x02\x01\x02\x05\x00"),
		draw("\x02\x01\x07", "\x02\x02\x00\x07", "\x02\x02\x00\x87", "\x02\x02\xff\x87", "\x02\x02\xff\x07", "\x02\x01\x87", "\x02\x00"),
		algorithm, encodeSequence(), encodeSequence(drawTime(), drawTime(), drawTrailer()), encodeSequence(), key,
		draw("", "\x81\x02\x00\x01", "\x81\x01\x00", "\x82\x02\x01\x00"), encodeElement(0xa3, encodeSequence(extensions...), drawTrailer()), drawTrailer())
}

// checkCanonical reports whether tbs is canonical. The re-encoding libraries are the reference.
func checkCanonical(t *testing.T, tbs []byte) bool {
	parsed, err := certificate.ParseLenient(encodeSequence(tbs, encodeSequence(), encodeElement(0x03, []byte{0})))
	if err != nil {
		return false
	}
	if hasPoison, _ := parsed.CheckPoison(); !hasPoison || !parsed.IsCanonicalPrecertificate() {
		return false
	}
	for _, reencoded := range parsed.ReencodeTBS() {
		require.Equal(t, parsed.RemovePoison(), reencoded, "TBSCertificate %x", tbs)
	}
	return true
}

func TestCanonicalPrecertificateHasOneEncoding(t *testing.T) {
	const seed, sampleCount = 1, 10_000
	random, canonicalCount := rand.New(rand.NewPCG(seed, 0)), 0
	for range sampleCount {
		tbs := generateTBS(random)
		if checkCanonical(t, tbs) {
			canonicalCount++
		}
		mutated := slices.Clone(tbs)
		mutated[random.IntN(len(tbs))] = byte(random.Uint32())
		checkCanonical(t, mutated)
	}
	require.Greater(t, canonicalCount, sampleCount/10)
}

func FuzzCanonicalPrecertificate(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 32 {
		f.Add(generateTBS(random))
	}
	f.Fuzz(func(t *testing.T, tbs []byte) { checkCanonical(t, tbs) })
}
