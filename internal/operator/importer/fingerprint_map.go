package importer

import (
	"bytes"
	"os"
	"slices"

	"go.etcd.io/bbolt"

	"navarretrust.example/tilelog/internal/format/ct"
)

// fingerprintPageSize bounds the fingerprints that visitPages holds in memory.
const fingerprintPageSize = 4096

var fingerprintBucket = []byte("fingerprints")

// fingerprintMap maps issuers to short values in a temporary file, because nothing limits their number.
// It is safe for concurrent use.
type fingerprintMap struct{ database *bbolt.DB }

func newFingerprintMap() (fingerprintMap, error) {
	database, err := bbolt.Open("", 0, &bbolt.Options{
		NoSync: true, NoGrowSync: true, OpenFile: func(string, int, os.FileMode) (*os.File, error) { return createTemporaryFile() },
	})
	if err != nil {
		return fingerprintMap{}, err
	}
	return fingerprintMap{database}, database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucket(fingerprintBucket)
		return err
	})
}

func (m fingerprintMap) close() { _ = m.database.Close() } // The content is no longer needed.

// putAll gives each of fingerprints the same value.
func (m fingerprintMap) putAll(fingerprints []ct.Fingerprint, value []byte) error {
	return m.database.Update(func(transaction *bbolt.Tx) error {
		for i := range fingerprints {
			if err := transaction.Bucket(fingerprintBucket).Put(fingerprints[i][:], value); err != nil {
				return err
			}
		}
		return nil
	})
}

// listAbsent returns those of fingerprints that m lacks.
func (m fingerprintMap) listAbsent(fingerprints []ct.Fingerprint) (absent []ct.Fingerprint, _ error) {
	err := m.database.View(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(fingerprintBucket).Cursor()
		absent = slices.DeleteFunc(slices.Clone(fingerprints), func(fingerprint ct.Fingerprint) bool {
			key, _ := cursor.Seek(fingerprint[:])
			return bytes.Equal(key, fingerprint[:])
		})
		return nil
	})
	return absent, err
}

// visitPages calls visit with all fingerprints and their values, outside any transaction.
func (m fingerprintMap) visitPages(visit func(fingerprints []ct.Fingerprint, values [][]byte) error) error {
	for start := []byte{0}; start != nil; {
		var fingerprints []ct.Fingerprint
		var values [][]byte
		err := m.database.View(func(transaction *bbolt.Tx) error {
			cursor := transaction.Bucket(fingerprintBucket).Cursor()
			key, value := cursor.Seek(start)
			for ; key != nil && len(values) < fingerprintPageSize; key, value = cursor.Next() {
				fingerprints, values = append(fingerprints, ct.Fingerprint(key)), append(values, bytes.Clone(value))
			}
			start = bytes.Clone(key)
			return nil
		})
		if err == nil {
			err = visit(fingerprints, values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
