# Generated HAProxy configuration and Kubernetes manifests

## Problem

The manual adapted `deploy/haproxy.cfg` with `sed`, which handled three nodes with all roles on port 8400. Nine nodes need 54 server lines.
The harness had its own rewriting code, so the tested file and the documented one came from different edits. There were no manifests.

## HAProxy

`internal/config/haproxy` rewrites the example line by line, and `init`, the harness and the e2e tests all call it.

| Option | Result |
|---|---|
| A `text/template` | Not built. The file would no longer be a configuration that one can read and run, and its timeouts are tuned often. |
| Rewrite the example (chosen) | One text. The generator depends on its `server n1`, `bind` and `agent-port` lines, which the tests with real traffic cover. |

- The output is `load-balancer/haproxy.cfg`, because the former `sed` left an edited `haproxy.cfg` beside the cluster file.
- A dry or refused `apply` restores the previous file. Otherwise only the dry run would say that the balancers need a new one.
- Backup servers were `NAME-unchecked`, which is also a valid node name. They are now `NAME.unchecked`.
- `netip.ParseAddr` accepts any text, with newlines, as an IPv6 zone, and `url` may contain `)` and `'`. Values are escaped as `\xNN`.
  That does not work within `sni str(...)`, which is parsed twice, so such a host gets `verifyhost`.
- Edits are overwritten, so the two that the manual asked for became fields: the number of cores, and the CA of the nodes' certificate.

## Kubernetes

| Question | Rejected | Chosen |
|---|---|---|
| Pods | One StatefulSet. Its pods share a template, so each would mount every node's key, and could have neither its own roles nor its own zone. `subPathExpr` hides the other keys from the container, but such a mount is never updated. | One StatefulSet per node |
| Order of restarts | `RollingUpdate` orders only the pods of one StatefulSet, so one `kubectl apply` would restart all nodes at once. | `OnDelete`, and a script that evicts. The API server then enforces the disruption budget. |
| Which pods restart | A digest of the Secret, which changes with each shard and certificate | The node's boot digest, as an annotation of the template |
| A new shard's key | `items`, which maps keys to `log-keys/`. It is part of the pod, so a new key needs a restart. | A flat Secret, with the paths in `config.yaml` rewritten |
| Roots | In the Secret, whose limit of 1 MiB a large root list can exceed | One ConfigMap per file |
| Addresses | A headless Service. A restarted pod has a new address, and HAProxy resolves names only at its start. | One Service with a cluster address per node |
| The budget | `maxUnavailable: 1` derives the total from the pods that exist. | `minAvailable` of all but one |
| Markers of unused keys | In the operator's Secret, where no command could delete them; a second `shard create` could then fork the log. | Omitted, so `shard create` needs `--confirm` |

The rejected options were reasoned from the API's documented behavior, and not built.

`e2e/kubernetes` runs the guide's commands against kube-apiserver and kube-controller-manager 1.34.3, in a namespace that enforces the `restricted` pod security
standard. The test replaces the kubelet: each container is a process with its own network and mount namespaces, user 65532, and root's files with mode 0440 behind a `..data` link on a read-only mount.
It does not cover scheduling, the network policy, kube-proxy, a pod's change of address, the liveness probe, the images, or `kubectl run`'s attachment.

With `-rotation-steps prepare,switch,finish`, six nodes, HAProxy and 100 submissions/s on three cores (one run):

| Step | Restarts | Duration |
|---|---|---|
| Add and create a shard | 0 | 5 s |
| Each of three steps of a CA rotation, the first with a change of the mirror's mode | 6 | 18 to 20 s |
| Replace a volume | 1 | 4 s |

All 6,929 submissions got a receipt at their first attempt, with p99 213 ms, and the record verified. The longest write gap was 0.36 s. CI runs only the first rotation step, to save 40 s;
three such runs took 42 to 43 s each, with 2,884 to 3,117 submissions and no failed attempt.

## At most 64 hosts with log keys

With the embedded lock, at most seven hosts can have the default roles, so only a cluster with `external_lock` was affected. A rule by position in the file would change a node's
roles when an earlier node is deleted. The choice is therefore made once, across the zones in turn, and recorded in `log-keys/keyless-nodes`, which the backup includes.
A node that is added later gets the ordinary default.

## Five nodes from the manual

The manual's blocks ran unchanged in eight network namespaces with the example's addresses, each host with its own overlay of `/etc`, `/usr` and `/var`, and the Debian package installed.
The generated file ran unchanged on two balancers: port 443, chroot, the user `haproxy`, and the system's CAs. Scripts replaced `ssh`, `sudo` and `systemctl`, the bucket was the
in-memory server behind TLS, and the sites had no delay between them.

The manual had these faults: its loops named three nodes, so that "stop every node" would have left two of five running; the example lacked `write_set_size`, which five hosts require; and it
did not say which format `s3-credentials` has, or that the balancers need HAProxy and must trust the nodes' certificate.

At 200 submissions/s for 40 s on three cores, `apply` restarted all five nodes, and then both nodes of one site were killed:

| Run | Receipts | Failed attempts | Lost issuance | Longest write gap | Record |
|---|---|---|---|---|---|
| Beside another test suite on the same cores | 8,186 of 8,186 | 67 | 0.28 s | 1.26 s | verified |
| Alone | 8,005 of 8,005 | 3 | 0 | 1.13 s | verified |
