apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../signaling]
nameSuffix: -a
labels:
  - {pairs: {app.kubernetes.io/instance: zone-a}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - {op: add, path: /spec/ordinals, value: {start: 101}}
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: zone-a}}
