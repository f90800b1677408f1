package sigverify

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"encoding/binary"
	"fmt"
	"math/big"
	"testing"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func compareRSAVerifiers(t *testing.T, key *RSAKey, hash crypto.Hash, digest, signature []byte, expected bool) {
	t.Helper()
	actual, standard := key.VerifyPKCS1v15(hash, digest, signature), rsa.VerifyPKCS1v15(key.PublicKey, hash, digest, signature) == nil
	if actual != expected || standard != expected {
		t.Fatalf("modulus %x, %s digest %x, signature %x: result is %t, crypto/rsa gives %t, expected %t", key.N, hash, digest, signature, actual, standard, expected)
	}
}

func TestRSAAgreesWithStandardLibrary(t *testing.T) {
	// With 1025 or 2049 bits, most signatures start with a zero byte, and adding
	// the modulus keeps the length.
	for _, bitCount := range []int{1024, 1025, 2048, 2049, 3072} {
		privateKey := testutil.Must(rsa.GenerateKey(rand.Reader, bitCount))
		key := testutil.Must(NewRSAKey(&privateKey.PublicKey))
		for index := range 20 {
			hash := []crypto.Hash{crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512}[index%5]
			digest := binary.BigEndian.AppendUint16(make([]byte, hash.Size()-2), uint16(index))
			signature := testutil.Must(rsa.SignPKCS1v15(nil, privateKey, hash, digest))
			compareRSAVerifiers(t, key, hash, digest, signature, true)
			for _, invalid := range [][]byte{flipBit(digest, 29*index), digest[1:], make([]byte, 1000)} {
				compareRSAVerifiers(t, key, hash, invalid, signature, false)
			}
			for _, invalid := range [][]byte{
				nil, signature[1:], append([]byte{0}, signature...), flipBit(signature, 97*index), make([]byte, key.Size()),
				key.N.Bytes(), addInt(key.N, -1).Bytes(), new(big.Int).Add(key.N, new(big.Int).SetBytes(signature)).Bytes(),
			} {
				compareRSAVerifiers(t, key, hash, digest, invalid, false)
			}
		}
	}
}

func TestRSAChecksEveryByteOfTheEncodedMessage(t *testing.T) {
	privateKey, digest := testutil.Must(rsa.GenerateKey(rand.Reader, 1025)), make([]byte, 32)
	key := testutil.Must(NewRSAKey(&privateKey.PublicKey))
	message := key.recoverMessage(testutil.Must(rsa.SignPKCS1v15(nil, privateKey, crypto.SHA256, digest)))
	signMessage := func(encoded []byte) []byte {
		return new(big.Int).Exp(new(big.Int).SetBytes(encoded), privateKey.D, key.N).FillBytes(make([]byte, key.Size()))
	}
	compareRSAVerifiers(t, key, crypto.SHA256, digest, signMessage(message), true)
	for index := range message {
		compareRSAVerifiers(t, key, crypto.SHA256, digest, signMessage(flipBit(message, 8*index)), false)
	}
}

func TestNewRSAKeyRejectsInvalidKeys(t *testing.T) {
	odd := new(big.Int).SetBit(big.NewInt(1), 2047, 1)
	for index, key := range []rsa.PublicKey{
		{N: addInt(odd, 1), E: 3}, {N: new(big.Int).Neg(odd), E: 3}, {N: big.NewInt(15), E: 3}, {N: odd, E: 1}, {N: odd, E: 4}, {N: odd, E: 1<<31 + 1},
	} {
		if _, err := NewRSAKey(&key); err == nil {
			t.Errorf("key %d was accepted", index)
		}
	}
}

func BenchmarkRSA(b *testing.B) {
	for _, bitCount := range []int{2048, 3072, 4096} {
		privateKey, digest := testutil.Must(rsa.GenerateKey(rand.Reader, bitCount)), make([]byte, 32)
		key, signature := testutil.Must(NewRSAKey(&privateKey.PublicKey)), testutil.Must(rsa.SignPKCS1v15(nil, privateKey, crypto.SHA256, digest))
		runBenchmark(b, fmt.Sprint(bitCount, "/standard"), func(int) bool { return rsa.VerifyPKCS1v15(key.PublicKey, crypto.SHA256, digest, signature) == nil })
		runBenchmark(b, fmt.Sprint(bitCount, "/sigverify"), func(int) bool { return key.VerifyPKCS1v15(crypto.SHA256, digest, signature) })
	}
}
