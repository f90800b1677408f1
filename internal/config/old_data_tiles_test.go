package config

import (
	"fmt"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestOldDataTilesValidation(t *testing.T) {
	const mirror = "\noutside_evidence: {mirror: {bucket: b}}"
	for text, expected := range map[string]string{
		"{local_copies: 0, min_age_days: 30}" + mirror:      "",
		"{local_copies: 3}" + mirror:                        "",
		"{min_age_days: 30}" + mirror:                       "must be 0 or 3",
		"{local_copies: 1, min_age_days: 30}" + mirror:      "must be 0 or 3",
		"{local_copies: 0}" + mirror:                        "needs min_age_days",
		"{local_copies: 0, min_age_days: 200000}" + mirror:  "must be from 0",
		"{local_copies: 0, min_newer_entries: -1}" + mirror: "must not be negative",
		"{local_copies: 0, min_age_days: 30}":               "needs outside_evidence.mirror",
	} {
		node := Node{Roles: []topology.Role{topology.RoleStorage}}
		require.NoError(t, yaml.UnmarshalWithOptions([]byte("old_data_tiles: "+text), &node, yaml.Strict()))
		node.Shared = node.SelectShared()
		var found Problems
		if node.validateOldDataTiles(&found); expected == "" {
			require.Empty(t, found, text)
		} else {
			require.Contains(t, fmt.Sprint(found), expected, text)
		}
	}
}

func TestArchiveDigestOfOtherRoles(t *testing.T) {
	shared := Shared{OldDataTiles: OldDataTiles{LocalCopies: new(0), MinAgeDays: 30}, OutsideEvidence: OutsideEvidence{Mirror: Mirror{Bucket: "b"}}}
	for _, role := range AllRoles() {
		node := Node{Roles: []topology.Role{role}, Shared: shared}
		expected := shared.ComputeArchiveDigest(node.HasRole)
		require.NotEmpty(t, expected)
		require.Equal(t, expected, node.SelectShared().ComputeArchiveDigest(node.HasRole), role)
		node.OutsideEvidence.Mirror.Bucket = "other"
		usesMirror := role == topology.RoleStorage || role == topology.RoleSequencer
		require.Equal(t, usesMirror, node.SelectShared().ComputeArchiveDigest(node.HasRole) != expected, role)
	}
}
