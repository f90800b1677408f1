# Restarts the pods that differ from their StatefulSets, one at a time. It can be interrupted and repeated.
set -eu
namespace={{.Namespace}}
get_field() { kubectl --namespace "$namespace" get "$1" --ignore-not-found --output "jsonpath=$2"; }

for name in{{range .Volumes}} tilelog-{{.Name}}{{end}}; do
  generation=$(get_field "statefulset/$name" '{.metadata.generation}')
  kubectl --namespace "$namespace" wait "statefulset/$name" --for "jsonpath={.status.observedGeneration}=$generation" >/dev/null
  expected=$(get_field "statefulset/$name" '{.status.updateRevision}')
  while :; do
    state=$(get_field "pod/$name-0" '{.metadata.labels.controller-revision-hash} {.status.conditions[?(@.type=="Ready")].status} {.metadata.deletionTimestamp}')
    case $state in
      "$expected True ") break ;;
      "" | "$expected "* | *Z) echo "Waiting until $name-0 is ready." ;;
      *)
        # Unlike a deletion, an eviction is refused while another node is not ready.
        echo "Evicting $name-0."
        printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s-0"}}' "$name" |
          kubectl create --raw "/api/v1/namespaces/$namespace/pods/$name-0/eviction" --filename - >/dev/null || true
        ;;
    esac
    sleep 1
  done
done
echo "Every pod is current."
