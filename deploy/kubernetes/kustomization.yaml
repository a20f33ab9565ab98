apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: galewright
resources: [namespace.yaml, services.yaml, disruption-budget.yaml, relay.yaml, sfu.yaml, zone-a, zone-b, zone-c]
images:
  - {name: galewright, newName: registry.example.com/galewright, newTag: v0.1.0}
