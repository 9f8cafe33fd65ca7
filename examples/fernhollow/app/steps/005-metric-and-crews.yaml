# Notes and inspectors merge. That holds for the tablets on versions 1 and 3 too.
- { alter: inspections.notes, merge: text }
- { alter: inspections.inspectors, merge: set }
# What the customer is charged, which the rules hide from contractors.
- { add: inspections.price, type: number }
