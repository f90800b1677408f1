package verdict

// The reasons that halt a shard.
const (
	// ReasonFork means that signed proof of a fork exists. It is permanent.
	ReasonFork Reason = "fork"
	// ReasonLockAhead and the next four name the source of a committed state that no member's tail covers.
	ReasonLockAhead           Reason = "lock_ahead"
	ReasonCheckpointAhead     Reason = "checkpoint_ahead"
	ReasonRequiredHeadAhead   Reason = "required_head_ahead"
	ReasonObservedCommitAhead Reason = "observed_commit_ahead"
	ReasonEvidenceAhead       Reason = "outside_evidence_ahead"
	// ReasonGenerationSuperseded means that the mirror has granted a generation that the tail does not continue.
	ReasonGenerationSuperseded Reason = "generation_superseded"
	// ReasonStaleMajority means that some majority of the write set has no intact data directory.
	ReasonStaleMajority Reason = "stale_majority"
	// ReasonCopiedDirectories means that all members are file copies, and that the shard has no mirror.
	ReasonCopiedDirectories   Reason = "copied_directories"
	ReasonCreationInterrupted Reason = "creation_interrupted"
)

// The reasons for which a takeover waits.
const (
	// ReasonNoQuorum halts only an operator's recovery.
	ReasonNoQuorum Reason = "no_quorum"
	// ReasonSuccessorUnknown means that a storage node that does not answer may know of a larger write set.
	ReasonSuccessorUnknown Reason = "successor_unknown"
	// ReasonSourceMissing means that this node's file lacks a witness or the mirror.
	ReasonSourceMissing Reason = "source_missing"
	// ReasonModeDeviates means that this node's file would start a new shard in asynchronous mode, against the members' files.
	ReasonModeDeviates Reason = "mode_deviates"
	// ReasonSourcesUnconfirmed means that too few standbys have reported their sources.
	ReasonSourcesUnconfirmed Reason = "sources_unconfirmed"
	ReasonMirrorUnavailable  Reason = "mirror_unavailable"
	ReasonWitnessUnavailable Reason = "witness_unavailable"
	// ReasonHistoryUnverified ends with `tilelog recover` or, after a suspension, an answer of the mirror.
	ReasonHistoryUnverified Reason = "history_unverified"
)
