# A deleted root stayed accepted

**Found by.** Independent testers of the public API and of the operator's tools.

**How it showed.** After one node was drained, was down, or had lost the `submit` role, a root deleted from `roots.pem` still got receipts
on all others.

**Cause.** The accepted set was the union of one permanent record per node, and only a running submit node rewrote its record. A restored
host likewise brought a deleted root back.

**Fix.** A record ends with its configuration revision, and only the records of the highest revision count. A node reads the revision again
without a restart, before it reads the files, which `apply` installs first. Any submit node withdraws the record of a node that lacks the
role, or is drained and down, and `node remove` withdraws it whatever the role.

**Rejected and failed attempts.** Ignoring every node that is down would make the roots depend on failure detection.

**Elsewhere.** Blocked keys are in the same records, and follow the same rule. `status` names a node whose differing files are superseded.

**Cost and limits.** Files that are edited on the hosts keep their revision, so a node that is merely down then still keeps its roots
accepted. The previous release ignores the revision, and its records count as revision 0.

**Test.** `TestHighestRevisionSupersedesOlderFiles`, `TestFormerSubmitNodeIsWithdrawn`, `TestRootIsRemovedWhileANodeIsDown`.
