// Package churn destroys hosts and cuts them off. Each is a machine made of namespaces, on a private network.
package churn
