# What was suspected

The review of `343d60c`, and the work on [its bugs](bugs/README.md), left suspicions that nobody had reproduced.
This page says what became of each.

## Sums and amendments

## Text, sets and conflicts

## Arrays

## The cluster

## Moves, held edits and erasure

## Devices

## HTTP, feeds, backups and hostile input

## What the checkers excused
