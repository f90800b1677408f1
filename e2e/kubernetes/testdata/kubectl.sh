# `kubectl run` needs a kubelet to attach. This creates the pod, and prints the output that podRunner records.
kubectl() {
  if [ "${3:-}" != run ]; then
    command kubectl "$@"
    return
  fi
  local argument arguments=() phase
  for argument; do
    [[ $argument == --rm || $argument == -it ]] || arguments+=("$argument")
  done
  command kubectl "${arguments[@]}"
  until phase=$(command kubectl -n ct get pod operator -o 'jsonpath={.status.phase}') && [[ $phase == Succeeded || $phase == Failed ]]; do sleep 0.1; done
  cat ../operator.log && rm ../operator.log
  command kubectl -n ct delete pod operator
  [ "$phase" = Succeeded ]
}
