package e2e

import "testing"

func TestReadOnlyImportKeepsUnpublishedEntriesOfTesseraCT(t *testing.T) {
	cluster := startImportCluster(t)
	directory := cluster.writeTesseraCT(certificateInterval, certificateInterval+1)
	cluster.requireFailure("has 513 entries", "import cutover", directory, "--read-only", "--min-checkpoint-age=1s")
	cluster.requireNothingSigned()
	cluster.requireOutput("took over at tree size 513", "import cutover", append(listStoppedSourceArguments(directory), "--read-only")...)
	cluster.requireOriginalIndexes(0, certificateInterval)
}
