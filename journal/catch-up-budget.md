# Keeping new traffic on time while a backlog drains

## Problem

An independent tester (a model) measured release 0.3.0: new transfers had a p99 of 34 s behind 3 million waiting ones, and of 33 s beside 9 million
refunds on busy processors, where blocks of 1.44 million refunds took 5 s.
