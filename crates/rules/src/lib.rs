//! The rule language: compiler, scope analysis and evaluator.
