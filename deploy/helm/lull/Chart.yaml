apiVersion: v2
name: lull
description: A debugger for fleets of Go services, which erases each pause from their clocks
version: 0.1.0
kubeVersion: ">= 1.30.0-0" # for admission policies
