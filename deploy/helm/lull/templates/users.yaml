# `lull login --kubernetes` creates a Ticket, and the controller answers in its status.
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: tickets.lull.example}
spec:
  group: lull.example
  scope: Cluster
  names: {kind: Ticket, plural: tickets}
  versions:
    - name: v1
      served: true
      storage: true
      subresources: {status: {}}
      additionalPrinterColumns:
        - {name: User, type: string, jsonPath: .spec.user}
        - {name: Role, type: string, jsonPath: .status.role}
        - {name: Age, type: date, jsonPath: .metadata.creationTimestamp}
      schema:
        openAPIV3Schema:
          type: object
          required: [spec]
          properties:
            spec:
              type: object
              required: [user, groups, publicKey]
              x-kubernetes-validations: [{rule: self == oldSelf, message: a ticket's spec cannot change}]
              properties:
                user: {type: string, maxLength: 1024}
                groups: {type: array, maxItems: 1024, items: {type: string, maxLength: 1024}}
                role: {type: string, enum: [look, snapshot, debug, admin]}
                publicKey: {type: string, maxLength: 64, pattern: "^[A-Za-z0-9+/]{43}=$"}
            status:
              type: object
              properties:
                refusal: {type: string}
                role: {type: string}
                groups: {type: string}
                namespaces: {type: array, items: {type: string}}
                sealed: {type: string}
---
# The API server itself checks who asks, so lull has no caller to authenticate.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: lull-tickets}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules: [{operations: [CREATE], apiGroups: [lull.example], apiVersions: ["*"], resources: [tickets]}]
  validations:
    - expression: object.spec.user == request.userInfo.username && object.spec.groups.all(group, group in request.userInfo.groups)
      message: a ticket must name its own maker, and only groups that its maker is in
    - expression: has(object.spec.role)
      message: a ticket must name a role; use the lull command of this chart's release
    - expression: '!has(object.spec.role) || authorizer.group("lull.example").resource("tickets").check(object.spec.role).allowed()'
      message: its maker lacks this role
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: lull-tickets}
spec: {policyName: lull-tickets, validationActions: [Deny]}
{{- range $role, $verbs := dict "look" "look" "snapshot" "look, snapshot" "debug" "look, snapshot, debug" "admin" "look, snapshot, debug, admin" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: lull-{{ $role }}}
rules:
  - {apiGroups: [lull.example], resources: [tickets], verbs: [create, get, {{ $verbs }}]}
  - {apiGroups: [""], resources: [pods], resourceNames: [lull-a-0, lull-b-0, lull-c-0], verbs: [get]}
  - {apiGroups: [""], resources: [pods/portforward], resourceNames: [lull-a-0, lull-b-0, lull-c-0], verbs: [get, create]}
{{- end }}
