package rollout

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/evidence/mirror"
)

// checkMirrorCredentials refuses to replace the mirror's credentials by invalid ones. The nodes
// load that file without a restart, so no later step would fail, and every synchronous shard would stop.
func (r *rollout) checkMirrorCredentials(ctx context.Context) error {
	index := slices.IndexFunc(r.hosts, (*host).replacesMirrorCredentials)
	if index < 0 {
		return nil
	}
	h := r.hosts[index]
	options := h.nextConfig.OutsideEvidence.Mirror
	options.CredentialsFile = filepath.Join(filepath.Dir(h.configFile), options.CredentialsFile)
	err := mirror.CheckCredentials(ctx, options)
	if errors.Is(err, mirror.ErrInvalidCredentials) && !r.AllowsOutage {
		return fmt.Errorf("outside_evidence.mirror.credentials_file: %w\nCorrect the file, or add --allow-outage", err)
	}
	if err != nil {
		fmt.Fprintf(r.Output, "\nWarning: this machine cannot verify the new credentials_file, so run `tilelog status` afterwards: %v\n", err)
	}
	return nil
}

// replacesMirrorCredentials is false for a file with an absolute path, which no bundle contains.
func (h *host) replacesMirrorCredentials() bool {
	next, isInBundle := h.next.Files[h.nextConfig.OutsideEvidence.Mirror.CredentialsFile]
	installed := h.installedConfig.OutsideEvidence
	return isInBundle && installed.HasMirror() && h.installed.Files[installed.Mirror.CredentialsFile] != next
}
