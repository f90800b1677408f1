package bundle

import (
	"fmt"
	"os"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

// The CA directories. Only the current one issues; holders trust all that exist.
const (
	currentAuthority  = "ca"
	nextAuthority     = "ca-next"
	previousAuthority = "ca-previous"
)

// RotationStep is one of the three steps that replace the cluster CA. Every node
// must run with the bundles of one step before the next is taken.
type RotationStep string

// The steps, in order.
const (
	// PrepareRotation makes the holders also trust a new CA.
	PrepareRotation RotationStep = "prepare"
	// SwitchAuthority makes the new CA issue all certificates.
	SwitchAuthority RotationStep = "switch"
	// FinishRotation deletes the old CA.
	FinishRotation RotationStep = "finish"
)

func (d Directory) hasAuthority(name string) bool {
	return !d.isMissing(pki.FilesIn(name).CertificateFile)
}

// HasClusterAuthority reports whether an earlier run has created the CA.
func (d Directory) HasClusterAuthority() bool { return d.hasAuthority(currentAuthority) }

// openAuthority creates the CA only for a new cluster: bundles from another CA could not join.
func (d Directory) openAuthority() (*pki.Authority, error) {
	if d.isMissing("log-keys") && !d.hasAuthority(currentAuthority) {
		return pki.CreateAuthority(d.join(currentAuthority))
	}
	authority, err := pki.OpenAuthority(d.join(currentAuthority))
	if err != nil {
		return nil, fmt.Errorf("%w; restore it from the backup", err)
	}
	for _, name := range []string{nextAuthority, previousAuthority} {
		if d.hasAuthority(name) {
			other, err := pki.OpenAuthority(d.join(name))
			if err != nil {
				return nil, err
			}
			authority.AlsoTrusted = append(authority.AlsoTrusted, other)
		}
	}
	return authority, nil
}

// RotateAuthority takes step if it is the next one. Generate then applies it to the bundles.
func (d Directory) RotateAuthority(step RotationStep) error {
	expected := PrepareRotation
	if d.hasAuthority(nextAuthority) {
		expected = SwitchAuthority
	} else if d.hasAuthority(previousAuthority) {
		expected = FinishRotation
	}
	switch {
	case step != expected:
		return fmt.Errorf("the next step of the CA rotation is %q, not %q", expected, step)
	case step == PrepareRotation:
		_, err := pki.CreateAuthority(d.join(nextAuthority))
		return err
	case step == FinishRotation:
		return os.RemoveAll(d.join(previousAuthority))
	}
	// The current CA is absent if an earlier switch was interrupted here.
	if d.hasAuthority(currentAuthority) {
		if err := os.Rename(d.join(currentAuthority), d.join(previousAuthority)); err != nil {
			return err
		}
	}
	return os.Rename(d.join(nextAuthority), d.join(currentAuthority))
}
