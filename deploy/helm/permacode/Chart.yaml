apiVersion: v2
name: permacode
description: A Permacode cluster in three or more zones, with workers and a gateway.
version: 0.7.0
kubeVersion: ">=1.27.0-0"
