package main

import "example.test/names/a/config"

var later = config.Later()

func init() { sink(&config.Region, &config.OnlyA) }
