package diagnosis

import "slices"

func (c Cluster) diagnoseArchive() []Finding {
	damaged, damage := c.collectLines(func(node Node) []string { return addPrefix("reports: ", node.ArchiveDamage) })
	hindered, problems := c.collectLines(func(node Node) []string { return addPrefix("reports: ", node.ArchiveProblems) })
	return slices.Concat(reportIf(len(damaged) > 0, Finding{
		Health: Degraded, Cause: "Old data tiles are missing or damaged in the bucket, which may have their only copy.", Details: damage,
		Effect:   "Readers get 503 for these tiles. Receipts are unaffected.",
		NextStep: `Restore the objects from an earlier version or a backup; see "Old data tiles in the bucket" in the storage manual.`,
	}), reportIf(len(hindered) > 0, Finding{
		Health: Degraded, Cause: "Storage nodes cannot upload keys to the bucket, move old data tiles to it, or read them.", Details: problems,
		Effect:   "Local copies stay as they are. Tiles without one are unavailable while the bucket does not answer. Receipts are unaffected.",
		NextStep: "Check the bucket, and run `tilelog apply` if the nodes' files differ.",
	}))
}
