apiVersion: v2
name: worldkeep
description: One Worldkeep world, with three voters and any number of edges
version: 0.5.0
appVersion: 0.5.0
# A voter's number is its pod's index, counted from 1.
kubeVersion: ">= 1.28.0-0"
